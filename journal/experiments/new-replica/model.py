"""Searches every state of one shard of three replicas on four nodes, under each rule for removing a replica.

Nodes go down and come back, disks are emptied, and the target changes, all at any step. Raft is taken as given: a change needs a
majority of the voters before and after it. Heartbeats are taken to be current.

    KEPT     No step of the cluster's own leaves fewer than three copies of the old days.
    SPARE    Once a newcomer votes in place of a dead node, the cluster can drop that node without waiting for the old days.
"""
from collections import deque
from itertools import combinations

EMPTY, RECENT, WHOLE = range(3)
NODES = range(4)
TARGETS = [frozenset(nodes) for nodes in combinations(NODES, 3)]
RULES = {
    "0.4.1's guard: those that stay and answer must serve": dict(need=RECENT, down_counts=False, folder=False, drop_dead=True),
    "those must be whole": dict(need=WHOLE, down_counts=False, folder=False, drop_dead=True),
    "so must those that are down, but a former voter deletes its folder": dict(need=WHOLE, down_counts=True, folder=False, drop_dead=True),
    "no voter goes, even a dead one, until all are whole": dict(need=WHOLE, down_counts=True, folder=True, drop_dead=False),
    "chosen: a dead voter goes, and keeps its folder until all are whole": dict(need=WHOLE, down_counts=True, folder=True, drop_dead=True),
}


def steps(state, rule):
    """Gives (name, is the cluster's own, next state)."""
    disks, up, voters, target = state
    put = lambda n, disk: disks[:n] + (disk,) + disks[n + 1:]
    quorum = lambda group: 2 * sum(n in up and disks[n] != EMPTY for n in group) > len(group)
    safe = lambda group: all(disks[n] >= rule["need"] if n in up else not rule["down_counts"] for n in group)
    for other in TARGETS:
        yield f"target {sorted(other)}", False, (disks, up, voters, other)
    for n in NODES:
        yield f"{n} {'goes down' if n in up else 'returns'}", False, (disks, up ^ {n}, voters, target)
        yield f"{n} loses its disk", False, (put(n, EMPTY), up, voters, target)
        if n in up and disks[n] == RECENT and any(disks[source] == WHOLE for source in up):
            yield f"{n} has the old days", True, (put(n, WHOLE), up, voters, target)
        if not quorum(voters):
            continue
        if n in up and n in target | voters and (disks[n] == EMPTY or n not in voters):
            yield f"{n} votes", True, (put(n, max(disks[n], RECENT)), up, voters | {n}, target)
        if n in voters - target and target <= voters and quorum(voters - {n}):
            if n in up and safe(target):
                # The operator is told that the node is free, and destroys it.
                yield f"{n} is removed", True, (put(n, EMPTY), up, voters - {n}, target)
            if n not in up and (rule["drop_dead"] or safe(target)):
                yield f"{n} is dropped while down", True, (disks, up, voters - {n}, target)
        if n in up and n not in voters | target and (safe(voters) or not rule["folder"]):
            yield f"{n} deletes its folder", True, (put(n, EMPTY), up, voters, target)


def search(rule):
    first = ((WHOLE, WHOLE, WHOLE, EMPTY), frozenset(NODES), TARGETS[0], TARGETS[0])
    paths, queue = {first: []}, deque([first])
    while queue:
        state = queue.popleft()
        disks, up, voters, target = state
        moves = list(steps(state, rule))
        if voters > target == up and all(disks[n] != EMPTY for n in up) and not any("dropped" in name for name, _, _ in moves):
            return "breaks SPARE: " + ", ".join(paths[state])
        for name, own, after in moves:
            if own and after[0].count(WHOLE) < min(3, disks.count(WHOLE)):
                return "breaks KEPT: " + ", ".join(paths[state] + [name])
            if after not in paths:
                paths[after] = paths[state] + [name]
                queue.append(after)
    return f"holds in all {len(paths)} states"


for title, rule in RULES.items():
    print(f"{title}\n    {search(rule)}")

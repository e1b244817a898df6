"""Every order of elections, publishes, changes of voters, put-back disks and the steps of one witnessed read.

A read must show at least what any leader had shown before it began. Run it with no arguments: it checks the rule, and
that each weakened rule fails. See ../decisions/witnessed-reads.md.
"""
from collections import deque, namedtuple
from itertools import combinations

OLD, NEW = frozenset({0, 1, 2}), frozenset({1, 2, 3})
CONFIGS = [(OLD,), (OLD, NEW), (NEW,)]
NODES, MAX_TERM, MAX_SHOWN = range(4), 3, 1

# logs: the term of a node's last entry, and its place in CONFIGS. leads: the term in which a node believes that it
# leads, and what it shows. floor: what had been shown when the read began. said: the witnesses' answers.
State = namedtuple('State', 'terms logs leads settled shown doubted floor claim said')


def is_quorum(config, nodes):
    return all(2 * len(voters & nodes) > len(voters) for voters in CONFIGS[config])


def put(values, node, value):
    return values[:node] + (value,) + values[node + 1:]


def groups(node):
    others = [other for other in NODES if other != node]
    return [frozenset(some) | {node} for size in (1, 2) for some in combinations(others, size)]


def steps(s, bug):
    for node in NODES:
        config, lead = s.logs[node][1], s.leads[node]
        for group in groups(node):
            if s.doubted & group or not is_quorum(config, group):
                continue
            term = max(s.terms[other] for other in group) + 1
            # Elected, and its first entry is committed. It shows all that was shown before.
            if term <= MAX_TERM and all(s.logs[other] <= s.logs[node] for other in group):
                leads = tuple(None if other in group else s.leads[other] for other in NODES)
                yield replicate(s._replace(leads=put(leads, node, (term, s.shown)), settled=config), group, term, config)
            if lead and all(s.terms[other] <= lead[0] for other in group):
                after = replicate(s._replace(settled=config), group, lead[0], config)
                yield after
                if s.shown < MAX_SHOWN:
                    yield after._replace(shown=s.shown + 1, leads=put(after.leads, node, (lead[0], s.shown + 1)))
        if lead and config < 2 and config <= s.settled:
            yield s._replace(logs=put(s.logs, node, (lead[0], config + 1)))
        if not s.doubted and s.terms[node] > 1:
            yield s._replace(terms=put(s.terms, node, 1), leads=put(s.leads, node, None), doubted=frozenset({node}))
        if lead and s.floor is not None and s.claim is None:
            yield s._replace(claim=(node, lead[0], 0 if bug == 'the first voters count' else config, lead[1]))
        asked = s.floor is not None or bug == 'an answer from before the read counts'
        if asked and s.said[node] is None and (node not in s.doubted or bug == 'a disk in doubt answers'):
            yield s._replace(said=put(s.said, node, s.terms[node]))
    if s.floor is None and s.shown:
        yield s._replace(floor=s.shown)


def replicate(s, group, term, config):
    return s._replace(
        terms=tuple(term if node in group else s.terms[node] for node in NODES),
        logs=tuple((term, config) if node in group else s.logs[node] for node in NODES),
        leads=tuple(None if node in group and lead and lead[0] < term else lead for node, lead in zip(NODES, s.leads)))


def is_stale(s, bug):
    if s.claim is None:
        return False
    leader, term, config, shown = s.claim
    follow = {node for node in NODES if s.said[node] == term or (bug == 'any term counts' and s.said[node])}
    return is_quorum(config, frozenset(follow | {leader})) and shown < s.floor


def check(bug):
    first = State((1, 1, 1, 0), ((1, 0),) * 3 + ((0, 0),), ((1, 0), None, None, None), 0, 0, frozenset(), None, None, (None,) * 4)
    seen, todo = {first}, deque([first])
    while todo:
        state = todo.popleft()
        if is_stale(state, bug):
            return 'a stale read'
        for after in steps(state, bug):
            if after not in seen:
                seen.add(after)
                todo.append(after)
    return f'no stale read in {len(seen):,} states'


for bug in ['any term counts', 'an answer from before the read counts', 'a disk in doubt answers', 'the first voters count', None]:
    print(f'{bug or "the rule"}: {check(bug)}', flush=True)

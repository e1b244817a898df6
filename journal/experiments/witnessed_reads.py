"""Every order of elections, publishes, changes of voters, a put-back disk and the steps of one witnessed read.

A read must show what any leader had shown before it began. This checks the rule, and that each weakened rule fails.
See ../decisions/witnessed-reads.md.
"""
from collections import deque, namedtuple
from itertools import combinations

OLD, NEW = frozenset({0, 1, 2}), frozenset({1, 2, 3})
CONFIGS = [(OLD,), (OLD, NEW), (NEW,)]
NODES, MAX_TERM = range(4), 4

# What a node that believes that it leads knows: its term, whether it shows the publish, and its last committed voters.
Lead = namedtuple('Lead', 'term shows settled')
# logs: the term of a node's last entry, and its voters' place in CONFIGS. The read begins once the publish was shown.
# said: all nodes that could have answered with the term that is claimed, which is the most that a real read can get.
State = namedtuple('State', 'terms logs leads shown doubted began claim said')


def is_quorum(config, nodes):
    return all(2 * len(voters & nodes) > len(voters) for voters in CONFIGS[config])


def put(values, node, value):
    return values[:node] + (value,) + values[node + 1:]


def groups(node):
    others = [other for other in NODES if other != node]
    return [frozenset(some) | {node} for size in (1, 2, 3) for some in combinations(others, size)]


def commit(s, group, node, lead):
    return s._replace(
        terms=tuple(lead.term if other in group else s.terms[other] for other in NODES),
        logs=tuple((lead.term, lead.settled) if other in group else s.logs[other] for other in NODES),
        leads=put(tuple(None if other in group else s.leads[other] for other in NODES), node, lead),
        shown=s.shown or lead.shows)


def steps(s, claimed, bug):
    for node in NODES:
        config, lead = s.logs[node][1], s.leads[node]
        for group in groups(node):
            if s.doubted in group or not is_quorum(config, group):
                continue
            term = max(s.terms[other] for other in group) + 1
            # A new leader commits an entry, and then shows all that was shown before.
            if term <= MAX_TERM and all(s.logs[other] <= s.logs[node] for other in group):
                yield commit(s, group, node, Lead(term, s.shown, config))
            if lead and term - 1 == lead.term:
                yield commit(s, group, node, lead._replace(settled=config))
                yield commit(s, group, node, Lead(lead.term, True, config))
        if lead and lead.settled == config < 2:
            yield s._replace(logs=put(s.logs, node, (lead.term, config + 1)))
        if s.doubted is None and s.terms[node] > 1:
            yield s._replace(terms=put(s.terms, node, 1), leads=put(s.leads, node, None), doubted=node)
        if s.began and not s.claim and lead and lead.term == claimed and not lead.shows:
            yield s._replace(claim=(node, 0 if bug == 'the first voters count' else config))
    if s.shown:
        yield s._replace(began=True)


def hear(s, claimed, bug):
    if not s.began and bug != 'an answer from before the read counts':
        return s
    return s._replace(said=s.said | {
        node for node in NODES
        if (s.terms[node] == claimed or bug == 'any term counts') and (node != s.doubted or bug == 'a disk in doubt answers')})


def check(bug):
    states = 0
    for claimed in range(1, MAX_TERM):
        logs = ((1, 0),) * 3 + ((0, 0),)
        first = State((1, 1, 1, 0), logs, (Lead(1, False, 0), None, None, None), False, None, False, None, frozenset())
        seen, todo = {first}, deque([first])
        while todo:
            state = hear(todo.popleft(), claimed, bug)
            if state.claim and is_quorum(state.claim[1], state.said | {state.claim[0]}):
                return 'a stale read'
            for after in steps(state, claimed, bug):
                if after not in seen:
                    seen.add(after)
                    todo.append(after)
        states += len(seen)
    return f'no stale read in {states:,} states'


for bug in ['any term counts', 'an answer from before the read counts', 'a disk in doubt answers', 'the first voters count', None]:
    print(f'{bug or "the rule"}: {check(bug)}', flush=True)

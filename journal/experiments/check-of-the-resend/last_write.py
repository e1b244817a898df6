"""Every short story of one verdict key: before the fork, lost, in the last write, and in the winning history. $BEFORE names earlier code to compare."""
from lib import *
import collections, itertools, lib, re
TWO = [''.join(ops) for n in range(3) for ops in itertools.product('vrf', repeat=n)]
PLANS = dict(enumerate(itertools.product(['', 'v', 'f', 'fv'], TWO, ['', 'v', 'r', 'f', 'vr', 'vf'], TWO), 1))
ACTIONS = dict(v='void', r='retract', f='retract_if_found')
SET = {'shards': 1, 'ledger.shards': 1}

def send(C, ops):
    rows = [dict(verdict_id='v', click_id=f'i{ad}_', action=ACTIONS[op]) for ad, op in ops]
    while (status := C.raw(min(2, C.n), 'POST', '/v1/verdicts', rows, timeout=60)[0]) not in (200, 422):
        say('repeating after', status), time.sleep(1)

def play(C, part):
    if part == 0:
        C.must('POST', '/v1/clicks', [dict(click_id=f'i{ad}_', advertiser_id=1, ad_id=ad, event_time=T0, cost_micros=1000) for ad in PLANS])
    for step in range(2):
        C.clock(T0 + part * HOUR + step * MIN + MIN)
        if part == 2:
            return send(C, [(ad, op) for ad, plan in PLANS.items() for op in plan[2]])
        send(C, [(ad, plan[part][step]) for ad, plan in PLANS.items() if step < len(plan[part])])

def billed(C):
    C.clock(C.now + 1000)
    return {int(ad['ad_id']) for ad in C.pages(f'/v1/advertisers/1/ads?from={T0 - DAY}&to={T0 + DAY}', 'ads', 1000) if ad['clicks']}

with Cluster(1, T0, SET) as C:
    [play(C, part) for part in range(4)]
    want = billed(C)
with Cluster(3, T0, SET) as C:
    play(C, 0), C.begin_history_to_lose(), play(C, 1), play(C, 2), C.lose_history(), play(C, 3), C.bring_back()
    wait(lambda: (C.get('/v1/set-aside')['nodes'][0]['report'] or {}).get('items'), 60)
    [C.kill(i) for i in C.ids], [C.copy(i, 'lost') for i in C.ids], shutil.copytree(C.tmp + '/run', C.tmp + '/run-lost')
    results = []
    for lib.CLI in filter(None, [lib.CLI, os.environ.get('BEFORE')]):
        [C.kill(i) for i in C.ids], [C.put_back(i, 'lost') for i in C.ids]
        shutil.rmtree(C.tmp + '/run'), shutil.copytree(C.tmp + '/run-lost', C.tmp + '/run')
        C.restart(C.ids), C.clock(T0 + 5 * HOUR)
        for _ in range(2):
            read = len(C.log(1))
            C.operator('set-aside', 'resend')
            listed = {int(ad) for line in C.log(1)[read:].splitlines() if 'unclear' in line for ad in re.findall(r'\bi(\d+)_', line)}
            wrong = billed(C) ^ want
            silent = wrong - listed
            say(len(PLANS), 'ids;', len(listed), 'listed;', len(wrong), 'wrong;', len(silent), 'wrong and unlisted')
            print([(PLANS[ad], ad in want) for ad in sorted(silent, key=lambda ad: len(''.join(PLANS[ad])))[:25]])
            print('by the winning history:', collections.Counter(PLANS[ad][3] for ad in silent))
        results.append(wrong)
    say('wrong only now:', [(PLANS[ad], ad in want, ad in listed) for ad in results[0] - results[-1]][:40])

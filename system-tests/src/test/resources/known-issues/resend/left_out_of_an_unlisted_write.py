"""A failover cuts a void short, whose key a retract_if_found had missed. The resend leaves it out, lists nothing, and exits with 0.

--control has no miss.
"""
import sys

sys.path.insert(0, 'journal/experiments/check-of-the-resend')
from lib import *

with Cluster(3, T0, {'shards': 1, 'ledger.shards': 1}) as C:
    def send(node, action, click='a-0'):
        return str(C.call(node, 'POST', '/v1/verdicts', [dict(verdict_id='v', click_id=click, action=action)]))

    C.must('POST', '/v1/clicks', clicks('a', 1, T0))
    CONTROL or wait(lambda: 'no_void' in send(1, 'retract_if_found'), 60)
    C.clock(T0 + HOUR)
    for _ in range(5):
        time.sleep(5)
        leader = int(C.leaders()['click-0'])
        others = [i for i in C.ids if i != leader]
        send(leader, 'retract', 'warm-up')
        [C.signal(i, signal.SIGSTOP) for i in others]
        if 'unknown' in send(leader, 'void'):
            break
        [C.signal(i, signal.SIGCONT) for i in others]
    else:
        raise RuntimeError('no leader logged the void')
    C.restart(others)
    C.clock(T0 + 2 * HOUR)
    C.bring_back(leader)
    wait(lambda: glob.glob(C.dir + '/node-*/data/click-0/log.dropped/*'), 30)
    done = C.operator('set-aside', 'resend')
verdict(done.returncode == 0 and ' 0 left out' not in done.stdout, f'it exited with {done.returncode}: {done.stdout.splitlines()[0]}')

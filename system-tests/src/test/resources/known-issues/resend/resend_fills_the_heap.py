"""700,000 clicks are sent twice in a history that is then lost. The resend ends the node that has them, whose heap is 192m by then.

--control sends other ids the second time.
"""
import sys

sys.path.insert(0, 'journal/experiments/check-of-the-resend')
from lib import *

COUNT = 700_000
ROW = '{"click_id":"%s-3f2b8c1e-77aa-4c1d-%04x-%012d","advertiser_id":1,"ad_id":%d,"event_time":%d,"cost_micros":1000}'

with Cluster(3, T0, {'shards': 1, 'ledger.shards': 1, 'memory.heap': '256m'}) as C:
    def send(hour, name):
        C.clock(T0 + hour * HOUR)
        for batch in range(COUNT // 10_000):
            rows = ','.join(ROW % (name, batch, row, row % 50 + 1, T0) for row in range(10_000))
            C.must('POST', '/v1/clicks', f'[{rows}]'.encode(), nodes=[2], parse=False)

    def is_over():
        report = C.get('/v1/set-aside', nodes=[2])['nodes'][0]['report']
        return not C.pid(1) or report and not report['resending']

    C.begin_history_to_lose()
    send(1, 'a')
    send(2, 'b' if CONTROL else 'a')
    C.lose_history()
    C.clock(T0 + 5 * HOUR)
    C.set(1, 'memory.heap', '192m')
    C.bring_back()
    wait(lambda: (C.get('/v1/set-aside')['nodes'][0]['report'] or {}).get('items'), 120)
    C.must('POST', '/v1/set-aside/resend', {})
    if not wait(is_over, 1200, 2):
        raise RuntimeError('the resend did not end')
    C.clock(C.now + 1000)
    counted, has_ended = C.counted(1), 'OutOfMemoryError' in C.log(1)
due = COUNT * (2 if CONTROL else 1)
verdict(has_ended or counted != due, f'node 1 ran out of memory: {has_ended}; {counted} of {due} clicks are counted')

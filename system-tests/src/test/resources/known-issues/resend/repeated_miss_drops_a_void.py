"""A retract_if_found misses, a void is confirmed and lost, and the retraction is repeated. The resend drops the void. --control loses nothing.

Ad 2 is the same with no repeat, and is voided rightly.
"""
import sys

sys.path.insert(0, 'journal/experiments/check-of-the-resend')
from lib import *

with Cluster(3, T0, {'shards': 1, 'ledger.shards': 1}) as C:
    def send(hour, action, *ads):
        C.clock(T0 + hour * HOUR)
        rows = [dict(verdict_id='v', click_id=f'ad{ad}-0', action=action) for ad in ads]
        if not wait(lambda: C.call(2, 'POST', '/v1/verdicts', rows)[0] in (200, 422), 90):
            raise RuntimeError('the verdicts got no answer')

    C.must('POST', '/v1/clicks', clicks('ad1', 1, T0, ad=1) + clicks('ad2', 1, T0, ad=2))
    send(1, 'retract_if_found', 1, 2)
    CONTROL or C.begin_history_to_lose()
    send(2, 'void', 1, 2)
    C.must('POST', '/v1/clicks', clicks('later', 1, T0, advertiser=2))
    CONTROL or C.lose_history()
    C.clock(T0 + 3 * HOUR)
    send(4, 'retract_if_found', 1)
    if not CONTROL:
        C.bring_back()
        wait(lambda: (C.get('/v1/set-aside')['nodes'][0]['report'] or {}).get('items'), 120)
    C.operator('set-aside', 'resend')
    C.clock(C.now + 1000)
    counted = C.counted(1)
verdict(counted != 0, f'{counted} of 2 voided clicks are counted')

"""A retract_if_found misses, and that is lost. Its void follows, and it is repeated after the resend. --control loses nothing.

The void of ad 1 is lost too. That of ad 2 comes after the loss, and that of ad 3 after the resend. Ad 4 is voided, and gets a plain retraction.
"""
from lib import *

def judge(action, *ads):
    return [{'verdict_id': 'v', 'click_id': f'id-{ad}', 'action': action} for ad in ads]

with Cluster(3, T0, {'shards': 1, 'ledger.shards': 1}) as C:
    def send(hour, rows):
        C.clock(T0 + hour * HOUR)
        status, answer = C.call(2, 'POST', '/v1/verdicts', rows)
        say(hour, 'h', rows[0]['action'], status, [result.get('code') for result in answer.get('results', [])])
        if status >= 429:
            raise RuntimeError(answer)

    C.must('POST', '/v1/clicks', [{'click_id': f'id-{ad}', 'advertiser_id': 1, 'ad_id': ad, 'event_time': T0, 'cost_micros': 1_000_000} for ad in (1, 2, 3, 4)])
    C.begin_history_to_lose()
    send(1, judge('retract_if_found', 1, 2, 3))
    send(2, judge('void', 1, 4))
    C.clock(T0 + 3 * HOUR)
    if not CONTROL:
        C.lose_history()
    send(4, judge('void', 2))
    if not CONTROL:
        C.bring_back()
        time.sleep(3)
        C.operator('set-aside', 'resend')
    send(5, judge('void', 3))
    send(6, judge('retract_if_found', 1, 2, 3))
    send(6, judge('retract', 4))
    C.seal_all(T0 + 3 * DAY)
    billed = C.billed(1)
verdict(billed != 1, f'{billed} clicks are billed, and 1 is due')

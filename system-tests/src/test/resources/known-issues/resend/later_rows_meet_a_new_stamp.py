"""Plain lost rows are resent, and nothing is listed. Later rows then count otherwise than with no loss. --control loses nothing.

Ad 1: an id is used again after 30 h. Ad 2: a click comes 29 h after a void that found none. Ad 3: a first retry has a fresh time.
Ads 4 and 5 are billed rightly. Each has a retraction in the log's last write, and for ad 4 one with its key had missed before the void.
"""
import sys

sys.path.insert(0, 'journal/experiments/check-of-the-resend')
from lib import *


def click(ad, hour):
    return {'click_id': f'id-{ad}', 'advertiser_id': 1, 'ad_id': ad, 'event_time': T0 + hour * HOUR, 'cost_micros': 1_000_000}


def judge(ad, action):
    return {'verdict_id': 'v', 'click_id': f'id-{ad}', 'action': action}


with Cluster(3, T0, {'shards': 1, 'ledger.shards': 1}) as C:
    def send(hour, path, *rows):
        C.clock(T0 + hour * HOUR)
        say(hour, 'h', C.call(2, 'POST', path, rows) if rows[0].get('action') == 'retract_if_found' else C.must('POST', path, rows, nodes=[2]))

    send(0, '/v1/verdicts', judge(4, 'retract_if_found'))
    send(0, '/v1/clicks', click(4, 0), click(5, 0))
    C.begin_history_to_lose()
    send(0, '/v1/clicks', click(1, 0), click(3, -20))
    send(1, '/v1/verdicts', judge(2, 'void'), judge(4, 'void'), judge(5, 'void'))
    send(2, '/v1/verdicts', judge(4, 'retract'), judge(5, 'retract'))
    if not CONTROL:
        C.lose_history()
        C.clock(T0 + 20 * HOUR)
        C.bring_back()
        time.sleep(3)
        if all(C.operator('set-aside', 'resend').returncode for _ in range(3)):
            raise RuntimeError('rows are still set aside')
    send(21, '/v1/clicks', click(3, 21))
    send(30, '/v1/clicks', click(1, 30), click(2, 30))
    C.seal_all(T0 + 4 * DAY)
    got = {int(ad['ad_id']): ad['clicks'] for ad in C.pages(f'/v1/advertisers/1/ads?from={T0 - DAY}&to={T0 + 2 * DAY}', 'ads') if ad['clicks']}
    billed = C.billed(1)
due = {1: 2, 2: 1, 3: 1, 4: 1, 5: 1}
verdict(got != due, f'{billed} clicks are billed, by ad {dict(sorted(got.items()))}, and {due} are due')

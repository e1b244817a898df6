"""A confirmed retry is lost, and the resend calls it known. Its sender then repeats it unchanged, or voids it. --control loses nothing."""
from lib import *

def click(ad, hour):
    return {'click_id': f'id-{ad}', 'advertiser_id': 1, 'ad_id': ad, 'event_time': T0 + hour * HOUR, 'cost_micros': 1_000_000}

def void(ad, hour=None):
    return {'verdict_id': 'v', 'click_id': f'id-{ad}', 'action': 'void', 'event_time': None if hour is None else T0 + hour * HOUR}

with Cluster(3, T0, {'shards': 1, 'ledger.shards': 1}) as C:
    def send(hour, path, *rows):
        C.clock(T0 + hour * HOUR)
        say(hour, 'h', C.must('POST', path, rows, nodes=[2]))

    send(0, '/v1/clicks', click(1, 0), click(4, 0))
    C.begin_history_to_lose()
    send(17, '/v1/clicks', click(2, -6), click(3, -6))
    send(20, '/v1/clicks', click(1, 20), click(2, 20), click(3, 20), click(4, 0))
    send(21, '/v1/clicks', click(5, 21))
    if not CONTROL:
        C.lose_history()
        C.clock(T0 + 26 * HOUR)
        C.bring_back()
        time.sleep(3)
        C.operator('set-aside', 'resend')
    send(27, '/v1/clicks', click(1, 20), click(2, 20))
    send(28, '/v1/verdicts', void(3, 20), void(4))
    C.seal_all(T0 + 4 * DAY)
    got = {int(ad['ad_id']): ad['clicks'] for ad in C.pages(f'/v1/advertisers/1/ads?from={T0 - DAY}&to={T0 + 2 * DAY}', 'ads') if ad['clicks']}
    billed = C.billed(1)
verdict(got != {1: 1, 2: 1, 5: 1}, f'{billed} clicks are billed, and 3 are due; by ad: {got}')

"""The shard has some clicks, and only their unchanged retries are lost. --control loses nothing."""
from lib import *

with Cluster(3, T0, {'shards': 1, 'ledger.shards': 1}) as C:
    def send(hour, rows):
        C.clock(T0 + hour * HOUR)
        answer = C.must('POST', '/v1/clicks', rows, nodes=[2])
        say(hour, 'h:', answer['accepted'], 'accepted,', answer['duplicate'], 'duplicate')

    old, reused = clicks('old', 2000, T0 - 6 * HOUR), clicks('reused', 100, T0, advertiser=2)
    send(0, old + reused)
    C.begin_history_to_lose()
    send(1, old + reused)
    send(2, clicks('other', 1, T0, advertiser=3))
    if not CONTROL:
        C.lose_history()
        C.clock(T0 + 20 * HOUR)
        C.bring_back()
        time.sleep(3)
        C.operator('set-aside', 'resend')
    send(30, clicks('reused', 100, T0 + 30 * HOUR, advertiser=2))
    C.seal_all(T0 + 4 * DAY)
    billed = C.billed(1), C.billed(2)
verdict(billed != (2000, 200), f'{billed} clicks are billed, and (2000, 200) are due')

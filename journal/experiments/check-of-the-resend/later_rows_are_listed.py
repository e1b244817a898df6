"""Later rows meet the new stamps of a resend, and its node restarts. A day later it must list the ids that are billed wrongly, and no other.

Ads 1 to 3 are those of later_rows_meet_a_new_stamp.py. Ad 4's void needed a lost retry. Ad 5 is billed rightly. --control sends no later rows.
"""
import re
from lib import *

def click(ad, hour):
    return {'click_id': f'id-{ad}', 'advertiser_id': 1, 'ad_id': ad, 'event_time': T0 + hour * HOUR, 'cost_micros': 1_000_000}

def void(ad):
    return {'verdict_id': 'v', 'click_id': f'id-{ad}', 'action': 'void'}

with Cluster(3, T0, {'shards': 1, 'ledger.shards': 1}) as C:
    def send(hour, path, *rows):
        C.clock(T0 + hour * HOUR)
        C.must('POST', path, rows, nodes=[2])

    folders = lambda: [os.path.relpath(path, C.dir) for path in glob.glob(C.dir + '/node-1/data/click-0/log.*/*')]
    send(0, '/v1/clicks', click(4, 0))
    C.begin_history_to_lose()
    send(0, '/v1/clicks', click(1, 0), click(3, -20), click(5, 0))
    send(1, '/v1/verdicts', void(2))
    send(12, '/v1/clicks', click(4, 0))
    C.lose_history()
    C.clock(T0 + 20 * HOUR)
    C.bring_back()
    time.sleep(3)
    if C.operator('set-aside', 'resend').returncode:
        raise RuntimeError('rows are still set aside')
    send(21, '/v1/clicks', click(5, 0), *([] if CONTROL else [click(3, 21)]))
    if not CONTROL:
        send(26, '/v1/verdicts', void(4))
        send(30, '/v1/clicks', click(1, 30), click(2, 30))
    C.kill(1)
    C.bring_back()
    say(folders())
    C.clock(T0 + 45 * HOUR)
    wait(lambda: not any('until' in path for path in folders()), 60)
    say(folders(), [str(problem)[:200] for problem in problems(C, 2)])
    listed = lambda command: set(re.findall(r'id-(\d)', C.operator('set-aside', command).stdout))
    got = listed('list'), listed('resend')
due = set() if CONTROL else set('1234')
verdict(got != (due, due), f'the ads {sorted(got[0])} are listed, and {sorted(got[1])} by a repeat; {sorted(due)} are billed wrongly')

"""The cluster has grown long before it loses history. Later clicks meet the new stamps of a resend, and must be listed a day later.

--control has two click shards from the start.
"""
import re
from lib import *

with Cluster(3, T0, {'shards': 2 if CONTROL else 1, 'ledger.shards': 1}) as C:
    def send(hour):
        C.clock(T0 + hour * HOUR)
        return C.must('POST', '/v1/clicks', clicks('id', 40, C.now), nodes=[2])

    kept = lambda: [os.path.relpath(path, C.dir) for path in glob.glob(C.dir + '/node-1/data/click-*/log.dropped/*-until-*')]
    if not CONTROL:
        C.operator('nodes', 'shards', 2)
    C.begin_history_to_lose()
    send(1)
    C.must('POST', '/v1/clicks', clicks('other', 40, C.now), nodes=[2])
    C.lose_history()
    C.clock(T0 + 20 * HOUR)
    C.bring_back()
    time.sleep(3)
    if C.operator('set-aside', 'resend').returncode or not kept():
        raise RuntimeError('the resend has not ended as it should')
    hidden = send(30)['duplicate']
    C.clock(T0 + 50 * HOUR)
    wait(lambda: not kept(), 60)
    C.operator('set-aside', 'list')
    listed, left = len(set(re.findall(r'unclear.*(id-\d+)', C.log(1)))), kept()
verdict(listed != hidden, f'{hidden} new clicks were duplicates, and {listed} ids are listed; still kept: {left}')

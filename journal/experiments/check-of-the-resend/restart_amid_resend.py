"""The node that has the rows is killed amid its resend, and starts again. The command must say why it fails. --control kills nothing."""
from lib import *

with Cluster(3, T0, {'shards': 1, 'ledger.shards': 1}) as C:
    C.begin_history_to_lose()
    for part in range(40):
        C.must('POST', '/v1/clicks', clicks(f'c{part}', 5000, T0), nodes=[2])
    C.lose_history()
    C.bring_back()
    wait(lambda: 'log.aside' in str(C.get('/v1/set-aside', nodes=[2])), 60)
    ended = []
    command = threading.Thread(target=lambda: ended.append(C.operator('set-aside', 'resend')))
    command.start()
    if not CONTROL:
        wait(lambda: C.get('/v1/set-aside', nodes=[2])['nodes'][0]['report']['resending'], 60, 0.02)
        time.sleep(0.5)
        C.kill(1)
        C.bring_back()
    command.join()
    C.operator('set-aside', 'resend')
verdict(ended[0].returncode != 0 and 'repeat the command' not in ended[0].stdout, f'it exited with {ended[0].returncode}')

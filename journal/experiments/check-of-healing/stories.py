"""Stories of healing and of recent days first, for ../check-of-tables/load.py, which runs this file among its own names. See run.sh.

A busy fortnight passes first. A node that is `held` has its disk.reserve just below the free space, so it takes clicks and copies no old day.
"""
day_s, BUSY_S = [3], 12
ticked = [time.time()]
data = lambda i: f'{C.dir}/node-{i}/data'
lacking = lambda i: sorted(f.split('/')[-2] for f in glob.glob(data(i) + '/*/lacks-old-files'))
roster = lambda: C.get('/v1/nodes')
duty = lambda i: next((n['duty'] for n in roster()['nodes'] if n['id'] == i), None)
receivers = lambda: [i for i in C.ids if C.pid(i) and lacking(i)]


def ticker(R):
    time.sleep(0.4)
    clock[0] += int((time.time() - ticked[0]) * DAY / day_s[0])
    ticked[0] = time.time()
    ask(R, 'clock', 'POST', '/v1/clock', {'now': clock[0]}, clock[0])


def show(title):
    up_now = [i for i in C.ids if C.pid(i)]
    health = C.get('/v1/health', nodes=up_now)
    say(title, '| lacking', {i: lacking(i) for i in receivers()}, '| survives', health['survives'], '| healing', health.get('healing'),
        '|', [p for check in health['checks'] for p in check['problems']])


def until(title, what, seconds=90):
    began = time.time()
    say(title, 'after %.0f s' % (time.time() - began) if wait(what, seconds, 0.3) else 'DID NOT HAPPEN in %d s' % seconds)


def operator(*args):
    done = C.cli(*args, '--dir', C.dir)
    say('$', *args, '->', done.returncode, (done.stdout + done.stderr).strip()[-400:])
    return done.returncode


def wipe(i):
    down([i]); shutil.rmtree(data(i)); up([i])
    say('WIPED', i)


def hold(i):
    C.set(i, 'disk.reserve', '%dm' % (shutil.disk_usage(C.tmp).free / 1.1 / 2 ** 20))


def hurry(nodes):
    for i in nodes:
        C.set(i, 'copy.rate', '1g'); C.set(i, 'disk.reserve', '1g'); down([i]); up([i])


def catch_a_receiver():
    caught = lambda: [i for i in receivers() for name in lacking(i) if name.startswith('click') and os.path.exists(f'{data(i)}/{name}/checkpoint')]
    until('a receiver lacks old days', caught)
    victims = set(caught())
    down(victims); [hold(i) for i in victims]; up(victims); say('KILLED AND HELD', victims)
    return victims


def absent_files():
    """For each shard, the archive files and statements of sealed days that one voter has and another lacks."""
    found, limit = {}, 0
    for shard in roster()['shards']:
        name = shard['shard']
        held = {i: {os.path.basename(f): hashlib.sha256(open(f, 'rb').read()).digest() for kind in ('attempts-*.parquet', 'verdicts-*.parquet', 'statement*')
                    for f in glob.glob(f'{data(i)}/{name}/files/{kind}')} for i in shard['voters']}
        every = {pair for files in held.values() for pair in files.items()}
        limit += len(every)
        found.update({(name, i): sorted(n for n, _ in every - set(files.items())) for i, files in held.items() if every - set(files.items())})
    return limit, found


def epilogue():
    until('the same files on all voters', lambda: not absent_files()[1], 20)
    say('FILES', absent_files(), 'lacking', receivers(), 'folders', {i: sorted(f.split('/')[-2] for f in glob.glob(data(i) + '/*/checkpoint')) for i in C.ids})
    say('VERIFY', [(name, code, text[-200:] * bool(code)) for name, code, text in F.get('verify', [])])
    show('at the end')


def heavy(R):
    try:
        time.sleep(BUSY_S)
        A.rate, day_s[0] = 150, 1
        time.sleep(5)
        day_s[0] = 100
        until('all sealed', lambda: sum(q['state'] != 'sealed' for q in C.pages('/v1/periods', 'periods')) <= 2)
        time.sleep(8)
        say(subprocess.getoutput(f'du -sk --apparent-size {data(1)}/*/files').replace(data(1), '').split())
        globals()[A.story.split(':')[1]](R)
        show('the story ends')
    finally:
        stop.set()


def last_copy(R):
    """Two of three nodes lack the old days, and the one that has them is away."""
    hold(2); hold(3)
    wipe(3); C.ready(120); show('3 is ready')
    wipe(2); C.ready(120); show('2 is ready')
    down([1]); say('KILLED 1')
    day_s[0] = 20
    time.sleep(15); show('the last copy is away')
    backup = threading.Thread(target=operator, args=('backup', '--out', C.tmp + '/backup'))
    backup.start()
    down([2]); up([2]); time.sleep(25); show('2 has restarted')
    day_s[0] = 100
    up([1]); C.ready(); time.sleep(10); show('1 is back')
    hurry([2, 3])
    until('all whole', lambda: not receivers())
    backup.join()


def comebacks(R):
    """A receiver dies, and the lost node returns while its replicas are copied. Then it is lost during a growth, and removed."""
    down([4]); until('4 is lost', lambda: duty(4) == 'lost')
    victims = catch_a_receiver()
    time.sleep(8); show('healing')
    up([4]); until('4 is resumed', lambda: duty(4) == 'active'); show('resumed')
    hurry(victims); C.ready()
    operator('nodes', 'shards', roster()['wanted_click_shards'] + 1, '--no-wait')
    time.sleep(2); down([2]); until('2 is lost', lambda: duty(2) == 'lost'); time.sleep(8); show('lost in a growth')
    operator('nodes', 'remove', 2, '--no-wait'); C.ids.remove(2)
    time.sleep(5); hurry(C.ids)
    until('grown and whole', lambda: not receivers() and not problems(C, 1), 120)


def upgrade(R):
    """A node is wiped as it is upgraded, goes back, and another is wiped just before the finish."""
    def switch(i, release, empty=False):
        down([i]); C.release[i] = release
        empty and shutil.rmtree(data(i))
        up([i])
        seen = set()
        until(f'{i} runs {release}', lambda: seen.update(lacking(i)) or C.ready(0), 120); say('it lacked', seen)
    for i in C.ids:
        switch(i, CLI, empty=i == 3)
    switch(3, A.old); switch(3, CLI)
    C.launcher = CLI
    down([1]); shutil.rmtree(data(1)); up([1]); time.sleep(6)
    until('finished', lambda: not operator('upgrade', 'finish') and F.setdefault('finished', time.time()), 60); C.ready(); show('finished while 1 copied')
    until('all whole', lambda: not receivers())

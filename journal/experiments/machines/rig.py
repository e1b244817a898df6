#!/usr/bin/env python3
"""One machine's part in runs on separate machines. Give every machine the same command, with its own --me.

The machines agree by their clocks alone. README.md beside this file has an example.
"""
import argparse, datetime, json, os, shutil, signal, ssl, subprocess, threading, time, urllib.request
from pathlib import Path
import probes

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument('--program', required=True, help='the clickledger script')
parser.add_argument('--cluster', required=True, type=Path, help='the folder that init wrote')
parser.add_argument('--work', required=True, type=Path, help="for this machine's configuration and data")
parser.add_argument('--results', required=True, type=Path)
parser.add_argument('--servers', required=True, type=lambda text: text.split(','), help='HOST:PORT,... in the order of their ids')
parser.add_argument('--generators', required=True, type=int)
parser.add_argument('--me', required=True, type=int, help='from 0; the generators follow the servers')
parser.add_argument('--at', type=int, help='when the first run begins, in epoch seconds')
parser.add_argument('--turn', type=int, help='0 or 1, for two machines that share the first generator: one checks totals while the other sends')
parser.add_argument('--profiler', help="async-profiler's library")
parser.add_argument('steps', nargs='+', help='wipe, start, reboot, stop, found, or a run: NAME,rate=N[,KEY=VALUE]...')
args = parser.parse_args()
is_server = args.me < len(args.servers)
config, admin, pid_file = args.work / 'config', args.work / 'admin', args.work / 'pid'
run_folder = f'/dev/shm/clickledger-rig-{args.me}'
RUN = dict(scale='1', warm='30', seconds='30', gap='20', way='routing', reads='100', check='500', fault='', on='1', profile='', options='', urls='')


def pid():
    try:
        number = int(pid_file.read_text())
        return number if str(config) in Path(f'/proc/{number}/cmdline').read_text() else None
    except (OSError, ValueError):
        return None


def stop(how=signal.SIGKILL):
    if pid():
        os.kill(pid(), how)
    while pid():
        time.sleep(0.05)


def wipe():
    stop()
    for folder in (args.work, run_folder):
        shutil.rmtree(folder, ignore_errors=True)
    shutil.copytree(args.cluster / 'admin', admin)
    time.sleep(3)  # No new node may meet an old one.


def start():
    given = args.cluster / f'node-{args.me + 1}'
    if not is_server or pid() or not (given.exists() or config.exists()):
        return
    if not config.exists():
        shutil.copytree(given, config)
        settings = config / 'node.properties'
        kept = [line for line in settings.read_text().splitlines() if not line.startswith('data.dir')]
        settings.write_text('\n'.join(kept + [f'data.dir={args.work}/data', '']))
        os.sync()
    options = f"-Xlog:gc:file={args.results}/gc.log:utctime:filecount=0 {os.environ.get('NODE_OPTIONS', '')}"
    node = subprocess.Popen(['bash', '-c', 'ulimit -e 20; ulimit -n hard; exec "$@"', '-', args.program, 'node', '--config', config],
                            stdin=subprocess.DEVNULL, stdout=open(args.results / 'node.log', 'a'), stderr=subprocess.STDOUT,
                            env={**os.environ, 'CLICKLEDGER_JAVA_OPTIONS': options, 'CLICKLEDGER_RUN_DIR': run_folder})
    pid_file.write_text(str(node.pid))


def reboot():
    stop()
    shutil.rmtree(run_folder, ignore_errors=True)
    start()


def replace():
    """Stands in for a fresh machine at the same address. The command is refused until the others take the old one for down."""
    stop()
    for folder in (config, args.work / 'data', run_folder):
        shutil.rmtree(folder)
    command = [args.program, 'nodes', 'replace', str(args.me + 1), '--dir', admin, '--out', config, '--no-wait', '--set', f'data.dir={args.work}/data']
    if not any(subprocess.run(command, stdout=subprocess.DEVNULL).returncode == 0 for _ in range(5)):
        raise RuntimeError('nodes replace was refused')
    start()


def found():
    if args.me == len(args.servers):
        subprocess.run([args.program, 'found', '--dir', admin], check=True, timeout=60)
        subprocess.run([args.program, 'status', '--dir', admin, '--wait'], check=True, timeout=60, stdout=subprocess.DEVNULL)


def add_nodes(addresses, out, *options):
    command = [args.program, 'nodes', 'add', *addresses, '--dir', admin, '--out', out, '--set', f'data.dir={args.work}/data', '--no-wait', *options]
    subprocess.run(command, check=True, timeout=60, stdout=subprocess.DEVNULL)


def grow(begin):
    """Adds the servers that init didn't name. Each repeats its own addition, by which it gets its configuration."""
    if args.me == len(args.servers):
        probes.sleep_until(begin - 20)
        add_nodes(args.servers[len(list(args.cluster.glob('node-*'))):], args.work / 'added', '--shards', str(len(args.servers)))
    elif is_server and not config.exists():
        probes.sleep_until(begin - 12)
        add_nodes([args.servers[args.me]], config)
        probes.sleep_until(begin)
        start()


def metrics():
    token = next(admin.glob('*token')).read_text().strip()
    request = urllib.request.Request(f'https://{args.servers[args.me]}/metrics', headers={'Authorization': 'Bearer ' + token})
    trust = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    trust.load_verify_locations(admin / 'ca.pem')
    try:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust))
        lines = opener.open(request, timeout=3).read().decode().splitlines()
    except OSError:
        return {}
    return {name: float(value) for name, value in (line.rsplit(' ', 1) for line in lines if line and line[0] != '#')}


def fault(run, begin, end):
    """The faults that need no help from the network or the power supply."""
    if run['fault'] == 'grow':
        grow(begin)
    elif run['fault'] == 'roll':
        probes.sleep_until(begin + (end - begin) * args.me / len(args.servers))
        stop(signal.SIGTERM)
        start()
    elif str(args.me) in run['on'].split('+'):
        probes.sleep_until(begin - 5)
        if run['fault'] == 'empty':
            probes.sleep_until(begin + 5)
            stop()
            shutil.rmtree(args.work / 'data')
            reboot()
        if run['fault'] in ('replace', 'reboot', 'kill'):
            probes.sleep_until(begin + 5)
            dict(replace=replace, reboot=reboot, kill=stop)[run['fault']]()
        if run['fault'] == 'starve':
            loops = [subprocess.Popen(['sh', '-c', 'while :; do :; done']) for _ in range(16 * len(os.sched_getaffinity(0)))]
            probes.sleep_until(end)
            for loop in loops:
                loop.kill()
        while run['fault'] == 'stop-and-go' and time.time() < end:
            os.kill(pid(), signal.SIGSTOP)
            time.sleep(0.2)
            os.kill(pid(), signal.SIGCONT)
            time.sleep(0.1)


def serve(name, run, begin, end):
    trouble = threading.Thread(target=fault, args=(run, begin, end))
    trouble.start()
    probes.sleep_until(begin - 3)
    if run['profile'] and pid() and str(args.me) in run['on'].split('+'):
        order = f"start,event={run['profile']},interval=2ms,threads,collapsed,timeout={run['seconds']},file={args.results}/{name}.stacks"
        subprocess.run([os.environ['JAVA_HOME'] + '/bin/jcmd', str(pid()), 'JVMTI.agent_load', args.profiler, f'"{order}"'], stdout=subprocess.DEVNULL)
    probes.sleep_until(begin - 1)
    before = metrics()
    seen = probes.watch(pid, begin, end, args.servers[args.me], args.servers[(args.me + 1) % len(args.servers)], args.work)
    seen['gauges'] = metrics()
    seen['counted'] = {key: value - before.get(key, 0) for key, value in seen['gauges'].items() if value != before.get(key, 0)}
    trouble.join()
    return seen


def generate(name, run, at, begin, end):
    moment = datetime.datetime.fromtimestamp(at, datetime.timezone.utc).strftime('%Y-%m-%dT%H:%M:%SZ')
    urls = ','.join('https://' + server for server in args.servers[:int(run['urls'] or len(args.servers))])
    command = [args.program, 'load', '--json', '--url', urls, '--ca', admin / 'ca.pem', '--token-file', next(admin.glob('*token')),
               '--scale', run['scale'], '--rate', run['rate'], '--warm-up', run['warm'] + 's', '--duration', run['seconds'] + 's',
               '--reads', run['reads'], *([] if run['check'] == 'all' else ['--check', run['check']]), '--seed', at % 1_000_000 + 1, '--start', moment,
               '--parts', args.generators, '--part', args.me - len(args.servers) + 1,
               *(['--routing'] if run['way'] == 'routing' else []), *run['options'].split()]
    options = os.environ.get('GENERATOR_OPTIONS', '') + f' -Xlog:gc:file={args.results}/{name}.gc:utctime'
    if run['profile'] and args.me == len(args.servers):
        options += f' -agentpath:{args.profiler}=start,event=cpu,interval=2ms,threads,collapsed,file={args.results}/{name}.stacks'
    load = subprocess.Popen(list(map(str, command)), stdout=open(args.results / f'{name}.load', 'w'),
                            stderr=open(args.results / f'{name}.progress', 'w'), env={**os.environ, 'CLICKLEDGER_JAVA_OPTIONS': options})
    if run['fault'] == 'grow':
        grow(begin)
    seen = probes.watch(lambda: load.pid, begin, end, None, args.servers[args.me % len(args.servers)], None)
    loads.append(load)
    probes.sleep_until(end + int(run['gap']) - 8)
    return seen


args.results.mkdir(parents=True, exist_ok=True)
at, loads = args.at, []
for number, step in enumerate(args.steps):
    name, *pairs = step.split(',')
    if not pairs:
        dict(wipe=wipe, start=start, reboot=reboot, stop=stop, found=found)[name]()
        continue
    run = RUN | dict(pair.split('=', 1) for pair in pairs)
    begin = at + int(run['warm'])
    end = begin + int(run['seconds'])
    if args.turn in (None, number % 2) and time.time() < begin:
        if time.time() > at - 2:
            print(f'{name} began late here, so it does not count')
        seen = serve(name, run, begin, end) if is_server else generate(name, run, at, begin, end)
        (args.results / f'{name}.machine').write_text(json.dumps(seen | dict(run=run, begin=begin, me=args.me, server=is_server)))
    at = end + int(run['gap'])
for load in loads:
    load.wait()

"""What one machine does during a run: CPU, packets, and a bare round trip and sync."""
import collections, os, re, socket, threading, time
from pathlib import Path

DEVICE = os.environ.get('NETWORK_DEVICE', 'lo')
ECHO_PORT_OFFSET = 25
PROBES_PER_SECOND = 20


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def echo_address(server):
    host, port = server.split(':')
    return socket.gethostbyname(host), int(port) + ECHO_PORT_OFFSET


def echo(server, end):
    with socket.socket(type=socket.SOCK_DGRAM) as udp:
        udp.bind(echo_address(server))
        udp.settimeout(0.5)
        while time.time() < end:
            try:
                udp.sendto(*udp.recvfrom(64))
            except OSError:
                pass


def repeat(probe, end, times_ms):
    while time.time() < end:
        began = time.perf_counter()
        probe()
        times_ms.append(round((time.perf_counter() - began) * 1000, 2))
        time.sleep(1 / PROBES_PER_SECOND)


def round_trips(server, end, times_ms):
    address = echo_address(server)

    def probe():
        with socket.socket(type=socket.SOCK_DGRAM) as udp:
            udp.settimeout(0.5)
            try:
                udp.sendto(b'?', address)
                udp.recv(64)
            except OSError:
                pass

    repeat(probe, end, times_ms)


def syncs(folder, end, times_ms):
    with open(folder / 'sync-probe', 'wb') as file:
        repeat(lambda: (os.pwrite(file.fileno(), bytes(4096), 0), os.fdatasync(file)), end, times_ms)


def counters():
    user, nice, system, idle, waiting, hard, soft, stolen = (int(ticks) / 100 for ticks in Path('/proc/stat').read_text().split()[1:9])
    names, values = (line.split()[1:] for line in Path('/proc/net/snmp').read_text().splitlines() if line.startswith('Tcp:'))
    tcp = dict(zip(names, map(int, values)))
    written_kb = int(re.search(r'pgpgout (\d+)', Path('/proc/vmstat').read_text())[1])
    device = {name: int(Path(f'/sys/class/net/{DEVICE}/statistics/{name}').read_text()) for name in ('tx_packets', 'tx_bytes', 'rx_bytes')}
    return dict(busy=user + nice + system + hard + soft, stolen=stolen, packets=device['tx_packets'], resent=tcp['RetransSegs'],
                out_mb=device['tx_bytes'] / 1e6, in_mb=device['rx_bytes'] / 1e6,
                connections=tcp['PassiveOpens'] + tcp['ActiveOpens'], disk_mb=written_kb / 1000)


def threads(pid):
    """For each thread: its kind, and its seconds on a core, its seconds in the queue for one, and its turns."""
    found = {}
    for task in Path(f'/proc/{pid}/task').glob('*'):
        try:
            ran, waited, turns = map(int, (task / 'schedstat').read_text().split())
            found[task.name] = re.sub(r'[-#]?\d+$', '', (task / 'comm').read_text().strip()), (ran / 1e9, waited / 1e9, turns)
        except OSError:
            pass
    return found


def watch(pid, begin, end, own_address, peer_address, folder):
    seen = dict(round_trips=[], syncs=[], seconds=[])
    if own_address:
        threading.Thread(target=echo, args=(own_address, end + 1)).start()
    sleep_until(begin)
    threading.Thread(target=round_trips, args=(peer_address, end, seen['round_trips'])).start()
    if folder:
        threading.Thread(target=syncs, args=(folder, end, seen['syncs'])).start()
    first, last = threads(pid()), counters()
    for second in range(begin + 1, end):
        sleep_until(second)
        now = counters()
        seen['seconds'].append({key: round(now[key] - last[key], 2) for key in now})
        last = now
    kinds = collections.defaultdict(lambda: [0, 0, 0])
    for task, (kind, figures) in threads(pid()).items():
        for place, earlier in enumerate(first.get(task, (kind, (0, 0, 0)))[1]):
            kinds[kind][place] += (figures[place] - earlier) / (end - begin - 1)
    sleep_until(end)
    return seen | dict(threads=kinds)

"""Times a node that comes back with an empty disk, against a bare TCP stream over the same link.

    unshare -rn python3 run.py make DIR DAYS ROWS_A_DAY
    unshare -rn python3 run.py measure DIR MBIT [ROUND_TRIP_MS]

Run it in a checkout. Three nodes with TLS each have a network namespace, whose link carries MBIT each way (0: no cap).
With a round trip, a relay holds the third node's packets back, and they have 9,000 bytes.
Ids have 128 random characters, so that few rows fill files of the real size. CORES=0-3:4-7:8-11 pins the nodes.
"""
import atexit, base64, collections, fcntl, glob, http.client, json, os, select, shutil, ssl, struct, subprocess, sys, threading, time, uuid

START_MS, DAY_MS, NODES = 1799150400000, 86400000, (1, 2, 3)
LAUNCHER = os.environ.get("LAUNCHER", "./clickledger")
mode, root = sys.argv[1], os.path.abspath(sys.argv[2])
spaces, running, local = {}, {}, threading.local()
atexit.register(lambda: [(p.kill(), p.wait()) for p in [*running.values(), *spaces.values()]])


def sh(command):
    subprocess.run(command, shell=True, check=True, stdout=subprocess.DEVNULL)


def inside(n):
    return f"nsenter -t {spaces[n].pid} -n"


def relay(delay):
    ends = [os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK) for _ in range(2)]
    for end, name in zip(ends, (b"to3", b"eth")):
        fcntl.ioctl(end, 0x400454CA, struct.pack("16sH", name, 0x1001))
    held = collections.deque()
    while True:
        for end in select.select(ends, [], [], max(0, held[0][0] - time.time()) if held else None)[0]:
            try:
                for _ in range(32):
                    held.append((time.time() + delay, sum(ends) - end, os.read(end, 9100)))
            except OSError:
                pass
        while held and held[0][0] <= time.time():
            try:
                os.write(*held.popleft()[1:])
            except OSError:
                pass


def network(mbit, round_trip_ms):
    sh("ip link set lo up && echo 1 > /proc/sys/net/ipv4/ip_forward")
    for n in NODES:
        spaces[n] = subprocess.Popen(["unshare", "-n", "sleep", "infinity"])
        time.sleep(0.3)
        if n == 3 and round_trip_ms:
            running["relay"] = subprocess.Popen([sys.executable, __file__, "relay", str(round_trip_ms)])
            time.sleep(1.5)
            sh(f"ip link set to3 mtu 9000 txqueuelen 5000 && ip link set eth mtu 9000 txqueuelen 5000 netns {spaces[n].pid}")
        else:
            mtu = 9000 if round_trip_ms else 1500
            sh(f"ip link add name to{n} mtu {mtu} type veth peer name eth mtu {mtu} netns {spaces[n].pid}")
        sh(f"ip addr add 10.0.{n}.1/24 dev to{n} && ip link set to{n} up")
        sh(f"{inside(n)} sh -c 'ip link set lo up; ip addr add 10.0.{n}.2/24 dev eth; ip link set eth up; ip route add default via 10.0.{n}.1'")
        for place, device in (("", f"to{n}"), (inside(n), "eth")) if mbit else ():
            sh(f"{place} tc qdisc add dev {device} root tbf rate {mbit}mbit burst 1m latency 20ms")


def start(n):
    pin = "taskset -c " + os.environ["CORES"].split(":")[n - 1] if "CORES" in os.environ else ""
    running[n] = subprocess.Popen(f"exec {inside(n)} {pin} {LAUNCHER} node --config {root}/node-{n} >> {root}/node-{n}.log 2>&1", shell=True)


def call(path, body=None, n=1, kind="application/json"):
    """Gives the status and the text. Status 0 is no answer."""
    links = local.__dict__.setdefault("links", {})
    try:
        if n not in links:
            links[n] = http.client.HTTPSConnection(f"10.0.{n}.2", 7400, timeout=30, context=TLS)
        links[n].request("POST" if body else "GET", path, body, {"Authorization": "Bearer " + TOKEN, "Content-Type": kind})
        answer = links[n].getresponse()
        return answer.status, answer.read().decode()
    except (OSError, http.client.HTTPException):
        links.pop(n, None)
        return 0, ""


def must(*args, **named):
    for _ in range(600):
        status, text = call(*args, **named)
        if status == 200:
            return json.loads(text)
        time.sleep(0.2)
    raise SystemExit(f"{args[0]}: {status} {text}")


def send(ids, now):
    line = '{"click_id":"%%s","advertiser_id":%%d,"ad_id":%%d,"event_time":%d,"cost_micros":1000}' % now
    return must("/v1/clicks", "\n".join(line % (id, 1 + i % 50, 1 + i % 500) for i, id in enumerate(ids)), kind="application/x-ndjson")


def make(days, rows):
    for day in range(days):
        now = START_MS + day * DAY_MS
        must("/v1/clock", json.dumps({"now": now}))
        for part in range(rows // 5000):
            text = base64.urlsafe_b64encode(os.urandom(96 * 5000)).decode()
            ids = [text[at:at + 128] for at in range(0, len(text), 128)]
            send(ids, now)
            if day == 0 and part == 0:
                json.dump(ids, open(root + "/first.json", "w"))
    period = time.strftime("%Y-%m-%d", time.gmtime((now - DAY_MS) // 1000))
    while must("/v1/periods/" + period)["state"] != "sealed":
        time.sleep(0.5)
    # The replicas check the sealed days, and a checkpoint must say so.
    time.sleep(15)
    must("/v1/clock", json.dumps({"now": now + 660000}))
    send(["last"], now)
    must("/v1/clock", json.dumps({"now": now + 1320000}))
    time.sleep(5)
    json.dump(now + 1320000, open(root + "/now.json", "w"))


def bare_tcp():
    sink = subprocess.Popen(inside(3).split() + ["python3", "-c", """
import socket, time
c = socket.create_server(("", 9000)).accept()[0]; b = bytearray(1 << 20); t = time.time(); n = 0
while time.time() - t < 1.5: c.recv_into(b)
t = time.time()
while time.time() - t < 3: n += c.recv_into(b)
print(n / (time.time() - t) / 1e6)"""], stdout=subprocess.PIPE)
    time.sleep(0.7)
    subprocess.run(inside(1).split() + ["python3", "-c", """
import socket
c = socket.create_connection(("10.0.3.2", 9000)); b = bytes(1 << 20)
while True: c.sendall(b)"""], stderr=subprocess.DEVNULL)
    return float(sink.communicate()[0])


def received():
    return next(int(line.split()[9]) for line in open("/proc/net/dev") if line.strip().startswith("to3:"))


def measure():
    now, took, stop = json.load(open(root + "/now.json")), [], threading.Event()

    def clicks():
        due = time.time()
        while not stop.is_set():
            due += 0.04
            time.sleep(max(0, due - time.time()))
            send([str(uuid.uuid4()) for _ in range(20)], now)
            took.append((due, time.time() - due))

    def p99(since, until):
        times = sorted(t for due, t in took if since <= due < until)
        return round(1000 * times[int(0.99 * len(times))])

    must("/v1/clicks", "[]")
    send(["first"], now)
    senders = [threading.Thread(target=clicks, daemon=True) for _ in range(4)]
    [sender.start() for sender in senders]
    time.sleep(14)
    began, first, voted, served, samples = time.time(), received(), None, None, []
    start(3)
    while time.time() < began + 300:
        samples.append((time.time(), received()))
        if not voted and os.path.exists(root + "/data-3/click-0/checkpoint"):
            voted = samples[-1]
        if not served and call("/health/ready", n=3)[0] == 200:
            served = samples[-1]
        if served and not glob.glob(root + "/data-3/*/lacks-old-files"):
            break
        time.sleep(0.1)
    ended, last = samples[-1]
    stop.set()
    begun = next(at for at, count in samples if count > first + 5e6)
    done = next(at for at, count in samples if count > last - 5e6)
    size = sum(os.path.getsize(f) for f in glob.glob(root + "/data-3/*/files/*"))
    names = [{os.path.basename(f) for f in glob.glob(f"{root}/data-{n}/click-0/files/attempts-*")} for n in (1, 3)]
    voted = voted or samples[-1]
    return {"checkpoint_s": round(voted[0] - began, 1), "checkpoint_mb": round((voted[1] - first) / 1e6),
            "ready_s": round(served[0] - began, 1), "whole_s": round(ended - began, 1),
            "whole_mb": round(size / 1e6), "mb_s": round(size / 1e6 / max(0.1, done - begun)), "absent": len(names[0] - names[1]),
            "p99_before_ms": p99(began - 7, began), "p99_ms": p99(began, ended)}


if mode == "relay":
    relay(int(sys.argv[2]) / 2000)
network(*map(int, (sys.argv[3:] + [0])[:2] if mode == "measure" else (0, 0)))
if mode == "make":
    sh(f"{LAUNCHER} init --out {root} --node 10.0.1.2,10.0.2.2,10.0.3.2 --manual-clock 2027-01-05T12:00:00Z --set shards=1 --set memory.heap={os.environ.get('HEAP', '4g')}")
    for n in NODES:
        open(f"{root}/node-{n}/node.properties", "a").write(f"\ndata.dir={root}/data-{n}\n")
TOKEN = open(root + "/admin/admin.token").read().strip()
TLS = ssl.create_default_context(cafile=root + "/admin/ca.pem")
TLS.verify_flags &= ~ssl.VERIFY_X509_STRICT
if mode == "make":
    [start(n) for n in NODES]
    sh(f"{LAUNCHER} found --dir {root}/admin")
    make(int(sys.argv[3]), int(sys.argv[4]))
else:
    shutil.rmtree(root + "/data-3")
    start(1), start(2)
    bare = bare_tcp()
    print(os.path.basename(root), json.dumps({**measure(), "bare_mb_s": round(bare)}))

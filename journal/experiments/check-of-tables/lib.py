"""Shared by the scripts here: a local cluster of real nodes, a proxy before each peer port, and an HTTP client.

Run the scripts from the root of a built checkout. $PORT is the first of 100 ports that they use.
"""
import datetime, glob, http.client, json, mmap, os, queue, shutil, signal, subprocess, sys, tempfile, threading, time

MIN, HOUR, DAY = 60_000, 3_600_000, 86_400_000
CLI = os.path.abspath('clickledger')
ONE_WAY_MS = {'ab': 5, 'ac': 30, 'bc': 35}


def ms(text):
    return None if text is None else round(datetime.datetime.fromisoformat(text.replace('Z', '+00:00')).timestamp() * 1000)


def iso(t):
    return datetime.datetime.fromtimestamp(t // 1000, datetime.timezone.utc).strftime('%Y-%m-%dT%H:%M:%S') + '.%03dZ' % (t % 1000)


def wait(what, seconds, step=0.25):
    end = time.time() + seconds
    while True:
        value = what()
        if value or time.time() > end:
            return value
        time.sleep(step)


# A disk fault for one process: while the file $DISK_FAULT exists, calls on files under $DISK_DIR wait. The file holds the kind of
# call (w: writes and syncs, r: reads, a: all) and the wait in ms (0: until the file is gone). No data is changed or lost.
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void hold(int fd, char kind) {
  const char *flag = getenv("DISK_FAULT"), *dir = getenv("DISK_DIR");
  char link[40], path[600] = {0}, order[32] = {0};
  if (!flag || access(flag, F_OK)) return;
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) < 0 || strncmp(path, dir, strlen(dir))) return;
  int f = syscall(SYS_openat, -100, flag, 0);
  if (f < 0) return;
  syscall(SYS_read, f, order, sizeof order - 1); close(f);
  if (order[0] != kind && order[0] != 'a') return;
  if (atoi(order + 1)) usleep(1000 * atoi(order + 1)); else while (!access(flag, F_OK)) usleep(20000);
}
#define WRAP(type, name, kind, params, args) type name params { static type (*real) params; \
  if (!real) real = dlsym(RTLD_NEXT, #name); hold(fd, kind); return real args; }
WRAP(int, fsync, 'w', (int fd), (fd))
WRAP(int, fdatasync, 'w', (int fd), (fd))
WRAP(ssize_t, write, 'w', (int fd, const void *b, size_t n), (fd, b, n))
WRAP(ssize_t, pwrite64, 'w', (int fd, const void *b, size_t n, off64_t o), (fd, b, n, o))
WRAP(ssize_t, pwrite, 'w', (int fd, const void *b, size_t n, off_t o), (fd, b, n, o))
WRAP(ssize_t, pread, 'r', (int fd, void *b, size_t n, off_t o), (fd, b, n, o))
WRAP(ssize_t, read, 'r', (int fd, void *b, size_t n), (fd, b, n))
WRAP(ssize_t, pread64, 'r', (int fd, void *b, size_t n, off64_t o), (fd, b, n, o))
"""

# A loopback proxy before the nodes' peer ports. It takes its orders from a mapped file, and ends with its standard input.
PROXY = r"""
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <time.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
static volatile unsigned char (*order)[16][16];
static int port, opened[16][16];
struct way { int in, out, a, b, from, to, number; };
struct piece { struct piece *next; long due; int n; char data[]; };
static long micros() { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000 + t.tv_nsec / 1000; }
static int held(struct way w) { return order[0][w.a][w.b] || order[1][w.from][w.to] || order[3][w.from][w.to] == 1 + w.number % 3 || order[5][0][w.a] != order[5][0][w.b]; }
static void *pump(void *arg) {  // A delay line: each piece leaves when it is due, and the next are read meanwhile.
  struct way w = *(struct way *) arg;
  struct piece *first = 0, *last = 0, *p;
  char data[1 << 16];
  long queued = 0, free_at = 0;
  for (int ended = 0, reset = order[4][w.from][w.to]; reset == order[4][w.from][w.to];) {
    long left = first ? held(w) ? 20000 : (first->due > free_at ? first->due : free_at) - micros() : 500000;
    if (left <= 0) {
      if (first->n <= 0 || send(w.out, first->data, first->n, MSG_NOSIGNAL) != first->n) break;
      if (order[7][w.a][w.b]) free_at = micros() + 1000L * first->n / order[7][w.a][w.b];
      p = first; first = p->next; queued -= p->n; free(p);
      continue;
    }
    struct pollfd in = {ended || queued > (order[7][w.a][w.b] ? 1 << 16 : 1 << 22) ? -1 : w.in, POLLIN};
    if (ppoll(&in, 1, &(struct timespec) {left / 1000000, left % 1000000 * 1000}, 0) <= 0) continue;
    int n = read(w.in, data, order[7][w.a][w.b] ? 1500 : sizeof data);
    p = malloc(sizeof *p + (n > 0 ? n : 0));
    *p = (struct piece) {0, micros() + 1000L * (order[2][w.a][w.b] + order[6][w.a][w.b]), n};
    if (n > 0) memcpy(p->data, data, n); else ended = 1;
    queued += n; last = *(first ? &last->next : &first) = p;
  }
  while ((p = first)) { first = p->next; free(p); }
  shutdown(w.in, SHUT_RDWR); shutdown(w.out, SHUT_RDWR);
  return 0;
}
static int loopback(int at, int listens) {
  struct sockaddr_in address = {AF_INET, htons(at), {htonl(INADDR_LOOPBACK)}};
  int s = socket(AF_INET, SOCK_STREAM, 0), yes = 1;
  setsockopt(s, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes); setsockopt(s, IPPROTO_TCP, TCP_NODELAY, &yes, sizeof yes);
  if (listens ? bind(s, (void *) &address, sizeof address) || listen(s, 128) : connect(s, (void *) &address, sizeof address)) { close(s); return -1; }
  return s;
}
static void *serve(void *arg) {
  int in = (long) arg / 16, to = (long) arg % 16, out;
  struct sockaddr_in caller;
  int yes = 1;
  setsockopt(in, IPPROTO_TCP, TCP_NODELAY, &yes, sizeof yes);
  if (!getpeername(in, (void *) &caller, &(socklen_t) {sizeof caller}) && (out = loopback(port + 69 + to, 0)) >= 0) {
    int from = ntohl(caller.sin_addr.s_addr) % 16, number = opened[from][to]++;
    struct way there = {in, out, from, to, from, to, number}, back = {out, in, to, from, from, to, number};
    pthread_t other;
    pthread_create(&other, 0, pump, &back); pump(&there); pthread_join(other, 0); close(out);
  }
  close(in);
  return 0;
}
static void *listener(void *to) {
  pthread_t thread;
  for (long s = loopback(port + 49 + (long) to, 1), in; s >= 0;)
    if ((in = accept(s, 0, 0)) >= 0 && !pthread_create(&thread, 0, serve, (void *) (in * 16 + (long) to))) pthread_detach(thread);
  exit(2);
}
int main(int count, char **words) {
  pthread_t thread;
  port = atoi(words[1]);
  order = mmap(0, 4096, PROT_READ, MAP_SHARED, open(words[3], O_RDONLY), 0);
  for (long to = 1; to <= atoi(words[2]); to++) pthread_create(&thread, 0, listener, (void *) to);
  return read(0, &count, 1) < 0;
}
"""

# Node i calls from 127.0.1.i, so that the proxy knows each hop's caller, also of a tunnel whose greeting is another node's.
CALLER = r"""
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int connect(int s, const struct sockaddr *to, socklen_t size) {
  unsigned own = htonl(0x7f000100 + atoi(getenv("CALLER")));
  struct sockaddr_in four = {AF_INET, 0, {own}};
  struct sockaddr_in6 six = {AF_INET6, .sin6_addr.s6_addr32 = {0, 0, htonl(0xffff), own}};
  if (to->sa_family == AF_INET) bind(s, (void *) &four, sizeof four);
  if (to->sa_family == AF_INET6) bind(s, (void *) &six, sizeof six);
  return syscall(SYS_connect, s, to, size);
}
"""

FOUND = """import clickledger.cli.local.LocalCluster;
void main(String[] a) throws Exception {
    var settings = Stream.of(a).skip(4).map(s -> s.split("=", 2)).collect(Collectors.toMap(s -> s[0], s -> s[1]));
    LocalCluster.create(Path.of(a[0]), Integer.parseInt(a[1]),
            new LocalCluster.Shape(a[2].length(), a[3].isEmpty() ? null : Instant.parse(a[3]), settings, false, List.of(a[2].split(""))));
}"""


class Cluster:
    """`local up` makes the cluster. With proxy=True its nodes then listen 20 ports higher, behind the proxy.
    With disks=True they run with SHIM. Both need `cc`. The run folder is inside the temporary folder."""
    faulty, lock, caller = 'data', threading.Lock(), ''

    def __init__(self, nodes=3, clock=None, settings=(), proxy=False, keep=False, disks=False, release=CLI, regions=None):
        self.port, self.n, self.keep = int(os.environ.get('PORT', 7400)), nodes, keep
        self.tmp = tempfile.mkdtemp(prefix='clickledger-')
        self.dir = self.tmp + '/c'
        self.ids = list(range(1, nodes + 1))
        self.procs, self.proxy, self.local, self.env = {}, None, threading.local(), {}
        self.bare_refusals, self.launcher, self.release = [], release, dict.fromkeys(self.ids, release)
        args = ['local', 'up', '--dir', self.dir, '--port', str(self.port), '--nodes', str(nodes)]
        if clock is not None:
            args += ['--manual-clock', iso(clock)]
        settings = [f'{k}={v}' for k, v in {'memory.heap': '512m', 'memory.ids': '256m', 'recount.threads': '2', **dict(settings)}.items()]
        try:
            if regions and release == CLI:  # `local up` knows no zones. Under an old release each node stays its own.
                open(self.tmp + '/Found.java', 'w').write(FOUND)
                subprocess.run([self.cli('--java-home').stdout.strip() + '/bin/java', '-cp', open('release/target/classpath').read().strip(), self.tmp + '/Found.java',
                                self.dir, str(self.port), regions, iso(clock) if clock else '', *settings], check=True)
            else:
                self.cli(*args, *[word for s in settings for word in ('--set', s)], check=True)
            self.token = open(self.dir + '/admin.token').read().strip()
            if proxy or disks:
                for i in self.ids:
                    self.kill(i)
            if disks:
                subprocess.run(['cc', '-shared', '-fPIC', '-O1', '-x', 'c', '-', '-o', self.tmp + '/disk.so', '-ldl'], input=SHIM, text=True, check=True)
                self.env['LD_PRELOAD'] = self.tmp + '/disk.so'
            if proxy:
                for i in self.ids:
                    self.set(i, 'peer.listen', f'127.0.0.1:{self.port + 69 + i}')
                subprocess.run(['cc', '-O1', '-pthread', '-x', 'c', '-', '-o', self.tmp + '/proxy'], input=PROXY, text=True, check=True)
                subprocess.run(['cc', '-shared', '-fPIC', '-O1', '-x', 'c', '-', '-o', self.tmp + '/caller.so'], input=CALLER, text=True, check=True)
                self.caller = self.tmp + '/caller.so'
                with open(self.tmp + '/orders', 'wb+') as file:
                    file.truncate(4096)
                    self.orders = mmap.mmap(file.fileno(), 4096)
                for a, x in enumerate(regions or '', 1):
                    for b, y in enumerate(regions, 1):
                        self.orders[6 * 256 + a * 16 + b] = ONE_WAY_MS.get(min(x + y, y + x), 0)
                self.proxy = subprocess.Popen([self.tmp + '/proxy', str(self.port), str(nodes), self.tmp + '/orders'], stdin=subprocess.PIPE)
            for i in self.ids:
                self.start(i)
            if regions and release == CLI:
                wait(lambda: all(self.raw(i, 'GET', '/health/live')[0] == 200 for i in self.ids), 90)
                self.cli('found', '--dir', self.dir, check=True)
            if not self.ready():
                raise RuntimeError('the cluster did not get ready')
        except BaseException:
            self.close()
            raise

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def cli(self, *args, check=False):
        done = subprocess.run([self.launcher, *map(str, args)], capture_output=True, text=True, timeout=600, env={**os.environ, 'CLICKLEDGER_RUN_DIR': self.tmp + '/run'})
        if check and done.returncode:
            raise RuntimeError(done.stdout + done.stderr)
        return done

    def set(self, i, key, value):
        path = f'{self.dir}/node-{i}/config/node.properties'
        lines = [l for l in open(path) if not l.startswith(key + '=')]
        open(path, 'w').write(''.join(lines) + f'{key}={value}\n')

    def pid(self, i):
        if i in self.procs:
            return self.procs[i].pid if self.procs[i].poll() is None else None
        try:
            pid = int(open(f'{self.dir}/node-{i}/pid').read())
            return pid if self.dir in open(f'/proc/{pid}/cmdline').read() else None
        except (OSError, ValueError):
            return None

    def signal(self, i, sig):
        pid = self.pid(i)
        try:
            if pid:
                os.kill(pid, sig)
        except ProcessLookupError:
            pass

    def reboot(self, i):
        """A stopped node loses its boot marks, as in a reboot of its machine."""
        for folder in glob.glob(f'{self.tmp}/run/*/*-{i}-0'):
            shutil.rmtree(folder)

    def copy(self, i, name):
        """Copies the node's data and configuration folders as they are now."""
        to = f'{self.tmp}/copy-{name}-{i}'
        shutil.rmtree(to, ignore_errors=True)
        os.makedirs(to)
        subprocess.run(['cp', '-a', f'{self.dir}/node-{i}/config', f'{self.dir}/node-{i}/data', to], stderr=subprocess.DEVNULL)

    def put_back(self, i, name, parts=('data', 'config')):
        for part in parts:
            shutil.rmtree(f'{self.dir}/node-{i}/{part}', ignore_errors=True)
            subprocess.run(['cp', '-a', f'{self.tmp}/copy-{name}-{i}/{part}', f'{self.dir}/node-{i}/'], check=True)

    def kill(self, i, sig=9):
        pid = self.pid(i)
        if pid:
            self.signal(i, sig)
            wait(lambda: not self.pid(i) and len(glob.glob(f'/proc/{pid}/task/*')) <= 1, 60, 0.02)

    def start(self, i):
        if not self.pid(i):
            log = open(f'{self.dir}/node-{i}/node.log', 'a')
            self.procs[i] = subprocess.Popen([self.release[i], 'node', '--config', f'{self.dir}/node-{i}/config'], stdout=log,
                                             stderr=log, stdin=subprocess.DEVNULL, env={**os.environ, **self.env, 'CLICKLEDGER_RUN_DIR': self.tmp + '/run',
                                             'LD_PRELOAD': f"{self.caller} {self.env.get('LD_PRELOAD', '')}", 'CALLER': str(i), 'DISK_FAULT': f'{self.tmp}/disk-{i}', 'DISK_DIR': f'{self.dir}/node-{i}/{self.faulty}'})

    def disk(self, i, kind=None, wait_ms=0):
        """Starts a fault of the node's data disk, or with no kind ends it."""
        flag = f'{self.tmp}/disk-{i}'
        if kind:
            open(flag + '.new', 'w').write(f'{kind}{wait_ms}')
            os.rename(flag + '.new', flag)
        elif os.path.exists(flag):
            os.remove(flag)

    def log(self, i):
        return open(f'{self.dir}/node-{i}/node.log', errors='replace').read()

    def ready(self, seconds=180, nodes=None):
        """A node that is only avoided for being slow serves and votes, so it counts."""
        serves = lambda status, body: status == 200 or b'"avoided"' in body
        return wait(lambda: all(serves(*self.raw(i, 'GET', '/health/ready', timeout=2)) for i in nodes or self.ids), seconds)

    def net(self, **order):
        """cut=[[a,b]]: hold all bytes from a to b. delay=[[a,b,ms]]. thin=[[a,b,kB/s of each connection]]. stall=[a,b,k]: every third connection of a to b, from
        the k-th on, passes nothing. reset=[a,b]: close a's connections to b.
        block=[[a,b]]: connections that a opens to b pass nothing, as behind a firewall. heal=True ends all of these.
        apart=[a,...]: these nodes are cut off from the others until the next `apart`, whatever is healed."""
        with self.lock:
            def put(table, a, b, value):
                self.orders[table * 256 + a * 16 + b] = value
            if order.get('heal'):
                self.orders[:1024], self.orders[1792:2048] = bytes(1024), bytes(256)
            [put(0, a, b, 1) for a, b in order.get('cut', [])]
            [put(1, a, b, 1) for a, b in order.get('block', [])]
            [put(2, a, b, t) for a, b, t in order.get('delay', [])]
            [put(7, a, b, rate) for a, b, rate in order.get('thin', [])]
            if 'stall' in order:
                put(3, *order['stall'])
            if 'reset' in order:
                put(4, *order['reset'], int(time.time() * 100) % 256)
            if 'apart' in order:
                self.orders[1280:1296] = bytes(i in order['apart'] for i in range(16))

    def raw(self, i, method, path, body=None, token=None, timeout=12, headers=()):
        """(status, bytes). The status is 0 if there was no answer, and -1 if there was no connection."""
        conns = self.local.__dict__.setdefault('conns', {})
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body).encode()
        conn = conns.pop(i, None)
        try:
            if conn is None:
                conn = http.client.HTTPConnection('127.0.0.1', self.port + i - 1, timeout=timeout)
                conn.connect()
        except OSError:
            return -1, b''
        try:
            conn.sock.settimeout(timeout)
            conn.request(method, path, body, {'Authorization': 'Bearer ' + (token or self.token), 'Content-Type': 'application/json', **dict(headers)})
            answer = conn.getresponse()
            data = answer.read()
            if answer.status in (429, 503) and not answer.getheader('Retry-After') and path.startswith('/v1'):
                self.bare_refusals.append((path, answer.status, data[:200]))
            if not answer.will_close:
                conns[i] = conn
            return answer.status, data
        except (OSError, http.client.HTTPException) as e:
            conn.close()
            return 0, repr(e).encode()

    def call(self, i, method, path, body=None, **kw):
        status, data = self.raw(i, method, path, body, **kw)
        try:
            return status, json.loads(data)
        except ValueError:
            return status, data

    def must(self, method, path, body=None, seconds=90, nodes=None, parse=True):
        """Repeats a request on one node after another until it gets 200."""
        end, k, nodes = time.time() + seconds, 0, nodes or self.ids
        while True:
            status, data = (self.call if parse else self.raw)(nodes[k % len(nodes)], method, path, body, timeout=30)
            if status in (200, 201):
                return data
            if time.time() > end or status not in (-1, 0, 429, 503):
                raise RuntimeError(f'{method} {path}: {status} {str(data)[:400]}')
            k += 1
            time.sleep(0.2)

    def get(self, path, **kw):
        return self.must('GET', path, **kw)

    def pages(self, path, key, limit=10000):
        rows, cursor = [], ''
        while cursor is not None:
            page = self.get(f"{path}{'&' if '?' in path else '?'}limit={limit}&cursor={cursor}")
            rows += page[key]
            cursor = page['next_cursor']
        return rows

    def leaders(self, node=None):
        return {s['shard']: s['leader'] for s in self.get('/v1/status', nodes=node and [node])['shards']}

    def close(self):
        for i in range(1, self.n + 10):
            self.signal(i, signal.SIGKILL)
        for i in range(1, self.n + 10):
            self.kill(i)
        if self.proxy:
            self.proxy.kill()
            self.proxy.wait()
        if not self.keep:
            shutil.rmtree(self.tmp, ignore_errors=True)


class JavaClient:
    """The Java client in a process of its own: Sender.java."""

    def __init__(self, cluster):
        java = cluster.cli('--java-home').stdout.strip() + '/bin/java'
        self.process = subprocess.Popen([java, '-Xmx400m', '-XX:+UseSerialGC', '-XX:TieredStopAtLevel=1', '-cp', open('release/target/classpath').read().strip(), os.path.dirname(os.path.abspath(__file__)) + '/Sender.java',
                                         *[f'http://127.0.0.1:{cluster.port + i - 1}' for i in cluster.ids]], stdin=subprocess.PIPE, stdout=subprocess.PIPE, env={**os.environ, 'CLICKLEDGER_TOKEN': cluster.token})
        self.lock, self.waiting = threading.Lock(), {}
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self):
        for line in self.process.stdout:
            number, status, body = line.split(b' ', 2)
            self.waiting.pop(int(number)).put((int(status), body))

    def raw(self, path, body):
        answer = self.waiting[threading.get_ident()] = queue.SimpleQueue()
        with self.lock:
            self.process.stdin.write(json.dumps({'number': threading.get_ident(), 'path': path, 'items': body}).encode() + b'\n')
            self.process.stdin.flush()
        return answer.get(timeout=150)


CONTROL = '--control' in sys.argv
sys.excepthook = lambda *error: (sys.__excepthook__(*error), sys.stdout.flush(), os._exit(2))  # 2: the script itself failed.


def clicks(prefix, count, event_time, advertisers=50):
    return [{'click_id': f'{prefix}-{k}', 'advertiser_id': 1 + k % advertisers, 'ad_id': 1, 'event_time': event_time, 'cost_micros': 10_000}
            for k in range(count)]


def problems(cluster, node):
    """What `clickledger status` would list."""
    return [p for check in cluster.get('/v1/health', nodes=[node])['checks'] for p in check['problems']]


def verdict(broken, text):
    print(('BUG: ' if broken else 'ok: ') + text)
    sys.exit(1 if broken else 0)

"""Shared by the scripts here: a local cluster of real nodes, a proxy before each peer port, and an HTTP client.

Run the scripts from the root of a built checkout. $PORT is the first of 100 ports that they use.
"""
import datetime, glob, http.client, json, mmap, os, shutil, signal, subprocess, sys, tempfile, threading, time

MIN, HOUR, DAY = 60_000, 3_600_000, 86_400_000
CLI = os.path.abspath('clickledger')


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
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
static volatile unsigned char (*order)[16][16];
static int port, opened[16][16];
struct way { int in, out, a, b, from, to, number; };
static void *pump(void *arg) {
  struct way w = *(struct way *) arg;
  char data[1 << 18];
  int n, more, reset = order[4][w.from][w.to];
  do {
    n = read(w.in, data, sizeof data);
    if (order[2][w.a][w.b]) {
      usleep(1000 * order[2][w.a][w.b]);
      if (n > 0 && (more = recv(w.in, data + n, sizeof data - n, MSG_DONTWAIT)) > 0) n += more;
    }
    while (order[0][w.a][w.b] || order[1][w.from][w.to] || order[3][w.from][w.to] == 1 + w.number % 3 || order[5][0][w.a] != order[5][0][w.b]) usleep(20000);
  } while (n > 0 && reset == order[4][w.from][w.to] && send(w.out, data, n, MSG_NOSIGNAL) == n);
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
  unsigned char hello[1024], *name;
  unsigned n;
  if (recv(in, hello, 4, MSG_WAITALL) == 4 && (n = ntohl(*(unsigned *) hello)) < 1000 && recv(in, hello + 4, n, MSG_WAITALL) == n
      && (name = memmem(hello, n + 4, "fromNode", 8)) && (out = loopback(port + 69 + to, 0)) >= 0) {
    int from = name[8] % 16, number = opened[from][to]++;
    struct way there = {in, out, from, to, from, to, number}, back = {out, in, to, from, from, to, number};
    pthread_t other;
    send(out, hello, n + 4, MSG_NOSIGNAL);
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


class Cluster:
    """`local up` makes the cluster. With proxy=True its nodes then listen 20 ports higher, behind the proxy.
    With disks=True they run with SHIM. Both need `cc`. The run folder is inside the temporary folder."""
    faulty, lock = 'data', threading.Lock()

    def __init__(self, nodes=3, clock=None, settings=(), proxy=False, keep=False, disks=False, release=CLI):
        self.port, self.n, self.keep = int(os.environ.get('PORT', 7400)), nodes, keep
        self.tmp = tempfile.mkdtemp(prefix='clickledger-')
        self.dir = self.tmp + '/c'
        self.ids = list(range(1, nodes + 1))
        self.procs, self.proxy, self.local, self.env = {}, None, threading.local(), {}
        self.bare_refusals, self.launcher, self.release = [], release, dict.fromkeys(self.ids, release)
        args = ['local', 'up', '--dir', self.dir, '--port', str(self.port), '--nodes', str(nodes)]
        if clock is not None:
            args += ['--manual-clock', iso(clock)]
        for k, v in {'memory.heap': '512m', 'memory.ids': '256m', 'recount.threads': '2', **dict(settings)}.items():
            args += ['--set', f'{k}={v}']
        try:
            self.cli(*args, check=True)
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
                with open(self.tmp + '/orders', 'wb+') as file:
                    file.truncate(4096)
                    self.orders = mmap.mmap(file.fileno(), 4096)
                self.proxy = subprocess.Popen([self.tmp + '/proxy', str(self.port), str(nodes), self.tmp + '/orders'], stdin=subprocess.PIPE)
            for i in self.ids:
                self.start(i)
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
                                             'DISK_FAULT': f'{self.tmp}/disk-{i}', 'DISK_DIR': f'{self.dir}/node-{i}/{self.faulty}'})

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
        """cut=[[a,b]]: hold all bytes from a to b. delay=[[a,b,ms]]. stall=[a,b,k]: every third connection of a to b, from
        the k-th on, passes nothing. reset=[a,b]: close a's connections to b.
        block=[[a,b]]: connections that a opens to b pass nothing, as behind a firewall. heal=True ends all of these.
        apart=[a,...]: these nodes are cut off from the others until the next `apart`, whatever is healed."""
        with self.lock:
            def put(table, a, b, value):
                self.orders[table * 256 + a * 16 + b] = value
            if order.get('heal'):
                self.orders[:1024] = bytes(1024)
            [put(0, a, b, 1) for a, b in order.get('cut', [])]
            [put(1, a, b, 1) for a, b in order.get('block', [])]
            [put(2, a, b, t) for a, b, t in order.get('delay', [])]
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

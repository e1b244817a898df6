"""One run of the peak, alone or beside a reader: beside_the_peak.py plain|spend|backup WARM_UP_S SECONDS

Run it in a primed checkout, with JAVA_HOME set to Java 25. `backup` needs `minio` on the PATH. The variables below change the rate, cores and port."""
import glob, json, os, re, shutil, subprocess, sys, tempfile, threading, time, urllib.request
from subprocess import DEVNULL, PIPE, STDOUT

mode, warm_up, seconds = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
RATE, PORT = os.getenv("RATE", "250000"), int(os.getenv("PORT", "7400"))
NODES, GENERATOR, OTHERS = os.getenv("LAYOUT", "0-9 10-17 18-25").split()
URL, STORE = f"http://127.0.0.1:{PORT}", f"127.0.0.1:{PORT + 900}"
JAVA = os.path.join(os.environ["JAVA_HOME"], "bin/java") if "JAVA_HOME" in os.environ else "java"
folder = tempfile.mkdtemp()
children, cluster = [], None


def start(*words, **options):
    children.append(subprocess.Popen(words, text=True, **options))
    return children[-1]


def bucket():
    secret = os.urandom(12).hex()
    with open(folder + "/credentials", "w") as file:
        file.write(f"[default]\naws_access_key_id=bench\naws_secret_access_key={secret}\n")
    os.makedirs(folder + "/store/bills")
    start("taskset", "-c", OTHERS, "minio", "server", folder + "/store", "--address", STORE, stdout=DEVNULL, stderr=DEVNULL,
          env=os.environ | {"MINIO_ROOT_USER": "bench", "MINIO_ROOT_PASSWORD": secret, "MINIO_UPDATE": "off", "MINIO_BROWSER": "off"})
    for _ in range(100):
        try:
            urllib.request.urlopen(f"http://{STORE}/minio/health/cluster")
            return ["--set", f"backup.url=s3://bills/main?endpoint=http://{STORE}&credentials={folder}/credentials"]
        except OSError:
            time.sleep(0.1)
    sys.exit("MinIO didn't start")


def timed(*words):
    began = time.time()
    out = subprocess.run(["taskset", "-c", OTHERS, "./clickledger", *words, "--dir", cluster], stdout=PIPE)
    took = time.time() - began
    lines = out.stdout.splitlines()
    print(f"{words[0]} at {began - zero:.0f} s: {took:.1f} s, exit {out.returncode}, {len(lines):,} lines, unknown: {b'unknown' in out.stdout}")


def read_once():
    time.sleep(max(0, zero + warm_up + seconds / 2 - time.time()))
    timed("periods")
    timed("spend", time.strftime("%F", time.gmtime()))


def cpu_seconds():
    return sum(int(ticks) for pid in pids for ticks in open(f"/proc/{pid}/stat").read().split()[13:15]) / os.sysconf("SC_CLK_TCK")


def backed_up_to():
    text = "".join(urllib.request.urlopen(f"http://127.0.0.1:{PORT + node}/metrics").read().decode() for node in range(3))
    return max(map(float, re.findall(r"^clickledger_backup_complete_through_seconds\S* (\S+)", text, re.M)), default=0)


try:
    bench = start("./clickledger", "bench", "--cores", NODES, "--generator-cores", GENERATOR, "--uneven", "--rate", RATE,
                  "--seed", str(1 + int(time.time()) % 30000), "--warm-up", f"{warm_up}s", "--duration", f"{seconds}s", "--check", "300",
                  "--keep", "--tmp", folder, "--port", str(PORT), *(bucket() if mode == "backup" else []), stdout=PIPE, stderr=STDOUT)
    line = ""
    for line in bench.stdout:
        if found := re.search(r"started 3 nodes in (\S+)", line):
            cluster = found[1]
        if found := re.search(r"% +00:00:(\d\d)", line):
            zero = time.time() - int(found[1])
            break
    else:
        sys.exit(line)
    pids = [open(path).read().split()[0] for path in glob.glob(cluster + "/node*/*pid")]
    if mode == "spend":
        follower = start("taskset", "-c", OTHERS, JAVA, "-Xms4g", "-XX:+UseParallelGC", "-cp", open("release/target/classpath").read().strip(),
                         "journal/experiments/spend/AtPeak.java", URL, cluster + "/admin.token", stdin=PIPE)
        reader = threading.Thread(target=read_once)
        reader.start()
    samples, newest = [], 0
    for second in range(int(time.time() - zero) + 1, warm_up + seconds + 1):
        time.sleep(max(0, zero + second - time.time()))
        if second % 5 == 0:
            samples.append((time.time(), cpu_seconds()))
        if (through := backed_up_to()) > newest:
            print(f"snapshot of {through - zero:.0f} s seen at {second} s", f"when the last was {time.time() - newest:.0f} s old" if newest else "")
            newest = through
    if newest:
        print(f"at the end it is {time.time() - newest:.0f} s old")
    print(f"cores, each 5 s from {samples[0][0] - zero:.0f} s:", *(f"{(b[1] - a[1]) / (b[0] - a[0]):.2f}" for a, b in zip(samples, samples[1:])))
    if mode == "spend":
        print(file=follower.stdin, flush=True)
    rest = bench.stdout.read()
    print("worst second's p99, up to:", *(f"{int(m) * 60 + int(s)}s={ms}" for m, s, ms in re.findall(r"00:(\d\d):(\d\d) .*?p99 +(\S+) ms", rest)))
    result = json.loads(rest.splitlines()[-1])
    print(*(f"{key}={value}" for key, value in result.items() if re.match("confirmed|exact|cpu|p50|p99|fresh|refused_per|stopped", key)), flush=True)
    if mode == "backup":
        print("bucket, MB:", subprocess.check_output(["du", "-sm", folder + "/store"], text=True).split()[0])
    if mode == "spend":
        reader.join()
        follower.stdin.close()
    sys.exit(bench.wait() or (follower.wait() if mode == "spend" else 0))
finally:
    if cluster:
        subprocess.run(["./clickledger", "local", "down", "--dir", cluster], stdout=DEVNULL, stderr=DEVNULL)
    for child in children:
        child.kill()
        child.wait()
    shutil.rmtree(folder)

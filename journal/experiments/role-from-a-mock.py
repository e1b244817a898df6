"""Backs up to MinIO and restores with credentials=role. The keys come from a mock of a container's agent.

As root, from a built checkout. Its own network has only loopback, and the look-up of instance metadata stays off:
    unshare -n python3 journal/experiments/role-from-a-mock.py NEW_SCRATCH_FOLDER
"""
import datetime, http.server, json, os, socket, subprocess, sys, threading, time
from pathlib import Path

assert [name for _, name in socket.if_nameindex()] == ["lo"], "run it under unshare -n"
subprocess.run("ip link set lo up", shell=True, check=True)
home = Path(sys.argv[1]).resolve()
(home / "minio/bills").mkdir(parents=True)
PROGRAM = os.path.abspath("clickledger")
KEY, SECRET, MOCK, STORE = "role-key", "role-secret-1", "http://127.0.0.1:10901", "127.0.0.1:10900"
asked, failing = [], []


class Mock(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        until = datetime.datetime.now(datetime.UTC) + datetime.timedelta(hours=1)
        keys = json.dumps({"AccessKeyId": KEY, "SecretAccessKey": SECRET, "Expiration": until.strftime("%Y-%m-%dT%H:%M:%SZ")})
        if failing or self.headers["Authorization"] != "session":
            self.answer(404 if failing else 401, "")
        else:
            self.answer(200, keys)

    def answer(self, status, text):
        asked.append(f"{self.command} {self.path}")
        self.send_response(status)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text.encode())

    def log_message(self, *_):
        pass


def run(words, env):
    asked.clear()
    done = subprocess.run([PROGRAM, *words.split()], env=env, cwd=home, capture_output=True, text=True, timeout=200)
    print(f"$ {words}\n  exit {done.returncode}: {(done.stdout + done.stderr).strip()[-250:]}\n  the mock was asked {sorted(set(asked))}", flush=True)
    return done.returncode


threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 10901), Mock).serve_forever, daemon=True).start()
plain = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")}
plain |= {"AWS_EC2_METADATA_SERVICE_ENDPOINT": MOCK, "AWS_EC2_METADATA_DISABLED": "true"}
container = plain | {"AWS_CONTAINER_CREDENTIALS_FULL_URI": MOCK + "/container", "AWS_CONTAINER_AUTHORIZATION_TOKEN": "session"}
minio = subprocess.Popen(["minio", "server", "--quiet", "--address", STORE, "--console-address", "127.0.0.1:10902", home / "minio"],
                         env=plain | {"MINIO_ROOT_USER": KEY, "MINIO_ROOT_PASSWORD": SECRET, "MINIO_UPDATE": "off"}, stderr=subprocess.DEVNULL)
try:
    assert run("local up --nodes 1 --port 10800 --dir old --set memory.heap=512m", plain) == 0
    url = f"s3://bills/main?endpoint=http://{STORE}&credentials=role"
    assert run(f"backup --dir old --out {url}", container) == 0
    assert run(f"restore --from {url} --dir new --port 10700", container) == 0
    nodes = f"--set backup.url={url.replace('main', 'continuous')} --set memory.heap=512m"
    assert run(f"local up --nodes 1 --port 10600 --dir continuous {nodes}", container) == 0
    deadline = time.monotonic() + 120
    while not list(home.glob("minio/bills/continuous/*.snapshot")):
        assert time.monotonic() < deadline, "the node made no snapshot"
        time.sleep(1)
    print("The node has made a snapshot")
    failing.append(True)
    assert run(f"backup --dir old --out {url}", container) != 0
finally:
    for cluster in "old", "continuous":
        run(f"local down --dir {cluster}", plain)
    minio.kill()

"""A local cluster with a manual clock, a MinIO, and a proxy before that, all on loopback and on the ports $PORT to $PORT+89."""
import datetime
import http.client
import http.server
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path
from typing import Any, Callable, NoReturn

PORT = int(os.environ.get("PORT", 7400))
CONTROL = "--control" in sys.argv
MINUTE, HOUR, DAY = 60_000, 3_600_000, 86_400_000
START_MS = 1_803_888_000_000  # 2027-03-01T08:00:00Z
ROOT = Path(tempfile.mkdtemp(prefix="clickledger-check-"))
MINIO_PORT, PROXY_PORT = PORT + 87, PORT + 89
ENV = {
    **{key: value for key, value in os.environ.items() if not key.lower().endswith("_proxy") and not key.startswith("AWS_")},
    "AWS_ACCESS_KEY_ID": "tester",
    "AWS_SECRET_ACCESS_KEY": "tester-secret",
    "AWS_EC2_METADATA_DISABLED": "true",
    "CLICKLEDGER_JAVA_OPTIONS": "-XX:TieredStopAtLevel=1",
    "CLICKLEDGER_RUN_DIR": str(ROOT / "run"),
}
_cleanups: list[Callable[[], object]] = []
_began = time.monotonic()


def say(*words: object) -> None:
    print(f"[{time.monotonic() - _began:5.1f}]", *words, flush=True)


def iso(time_ms: int) -> str:
    return datetime.datetime.fromtimestamp(time_ms // 1000, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")


def until(test: Callable[[], object], seconds: float) -> bool:
    end = time.monotonic() + seconds
    while not test():
        if time.monotonic() > end:
            return False
        time.sleep(0.2)
    return True


def must(*args: object, seconds: float = 600) -> str:
    done = subprocess.run(["./clickledger", *map(str, args)], capture_output=True, text=True, timeout=seconds, env=ENV)
    assert done.returncode == 0, (args, done.stdout, done.stderr)
    return done.stderr + done.stdout


def main(check: Callable[[], "str | None"]) -> NoReturn:
    """Runs a check that gives the bug's name if it is there. Exits with 1 then, and with 2 if the set-up has failed."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        bug = check()
        code, last_line = (1, f"BUG: {bug}") if bug else (0, "held")
    except Exception:
        traceback.print_exc()
        code, last_line = 2, "the set-up failed"
    finally:
        for cleanup in reversed(_cleanups):
            cleanup()
        shutil.rmtree(ROOT, ignore_errors=True)
    print(last_line, flush=True)
    os._exit(code)


def request(port: int, path: str, body: object = None, token: str = "") -> tuple[int, bytes]:
    """The status is 0 if no answer came."""
    link = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
    try:
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"} if token else {}
        link.request("GET" if body is None else "POST", path, None if body is None else json.dumps(body), headers)
        answer = link.getresponse()
        return answer.status, answer.read()
    except (OSError, http.client.HTTPException) as failure:
        return 0, repr(failure).encode()
    finally:
        link.close()


def start_minio(*buckets: str) -> "subprocess.Popen[bytes]":
    for bucket in buckets:
        (ROOT / "minio" / bucket).mkdir(parents=True, exist_ok=True)
    minio = subprocess.Popen(
        ["minio", "server", "--address", f"127.0.0.1:{MINIO_PORT}", "--console-address", f"127.0.0.1:{MINIO_PORT + 1}",
         "--certs-dir", str(ROOT / "minio-certs"), str(ROOT / "minio")],
        env={**ENV, "MINIO_ROOT_USER": "tester", "MINIO_ROOT_PASSWORD": "tester-secret", "MINIO_UPDATE": "off",
             "MINIO_BROWSER": "off", "MINIO_CI_CD": "1", "HOME": str(ROOT)},
        stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    _cleanups.extend([minio.wait, minio.kill])
    assert until(lambda: request(MINIO_PORT, "/minio/health/cluster")[0] == 200, 60), "MinIO did not start"
    return minio


def bucket_url(path: str, port: int = MINIO_PORT) -> str:
    return f"s3://{path}?endpoint=http://127.0.0.1:{port}"


def start_proxy(before: Callable[[str, str], object]) -> None:
    """Passes each request on to MinIO, once `before(method, path)` has returned."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def log_message(self, format: str, *args: object) -> None:
            pass

        def relay(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            before(self.command, self.path)
            link = http.client.HTTPConnection("127.0.0.1", MINIO_PORT, timeout=60)
            link.putrequest(self.command, self.path, skip_host=True, skip_accept_encoding=True)
            for name, value in self.headers.items():
                link.putheader(name, value)
            link.endheaders(body)
            answer = link.getresponse()
            content = answer.read()
            link.close()
            self.send_response_only(answer.status)
            for name, value in answer.getheaders():
                if name.lower() not in ("transfer-encoding", "connection"):
                    self.send_header(name, value)
            if answer.getheader("Content-Length") is None:
                self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_PUT = do_POST = do_HEAD = do_DELETE = relay

    server = http.server.ThreadingHTTPServer(("127.0.0.1", PROXY_PORT), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()


def click(click_id: str, event_ms: int) -> dict[str, object]:
    return {"click_id": click_id, "advertiser_id": 17, "ad_id": 1, "event_time": event_ms, "cost_micros": 250_000}


class Cluster:
    """It starts with one click shard and one ledger shard."""

    def __init__(self, settings: dict[str, object], nodes: int = 3) -> None:
        self.dir = ROOT / "cluster"
        self.nodes = nodes
        _cleanups.append(self.kill)
        must("local", "up", "--manual-clock", iso(START_MS), *self._options({"shards": 1, "ledger.shards": 1, **settings}))

    def _options(self, settings: dict[str, object]) -> list[object]:
        given = {"memory.heap": "512m", "memory.ids": "64m", "recount.threads": 1, **settings}
        return ["--dir", self.dir, "--port", PORT, "--nodes", self.nodes, *(f"--set={key}={value}" for key, value in given.items())]

    @property
    def token(self) -> str:
        return (self.dir / "admin.token").read_text().strip()

    def restore(self, backup: Path, settings: dict[str, object]) -> str:
        """Destroys the cluster, and restores the backup in its place. It doesn't start it."""
        self.kill()
        shutil.rmtree(self.dir)
        time.sleep(2)
        return must("restore", "--from", backup, *self._options(settings))

    def seal_up_to(self, now_ms: int) -> None:
        self.ask("/v1/clock", {"now": now_ms})
        assert until(lambda: self.ask("/v1/periods/" + iso(now_ms - 2 * DAY)[:10])["state"] == "sealed", 400)

    def kill(self) -> None:
        for file in self.dir.glob("node-*/pid"):
            try:
                pid = int(file.read_text())
                command = Path(f"/proc/{pid}/cmdline")
                if str(self.dir) in command.read_text():
                    os.kill(pid, signal.SIGKILL)
                    until(lambda: not command.read_text(), 10)
            except (OSError, ValueError):
                pass

    def ask(self, path: str, body: object = None) -> Any:
        """Repeats what gets 429 or 503, as the manual says."""
        end = time.monotonic() + 60
        while True:
            for node in range(self.nodes):
                status, content = request(PORT + node, path, body, self.token)
                if status == 200:
                    return json.loads(content)
                assert status in (0, 429, 503) and time.monotonic() < end, (path, status, content[:400])
            time.sleep(0.1)

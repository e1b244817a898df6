"""A local cluster and real proxies before it, each a process on loopback. It uses the ports $PORT to $PORT + 89."""

import contextlib
import http.client
import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NoReturn

CONTROL = "--control" in sys.argv
PORT = int(os.environ.get("PORT", "7400"))
PROXY_PORT = PORT + 20
PROXY_URL = f"http://127.0.0.1:{PROXY_PORT}"
PROGRAM = os.path.abspath("clickledger")
NODES = (1, 2, 3)


def run(*words: object, timeout_s: float = 180) -> subprocess.CompletedProcess[str]:
    return subprocess.run([PROGRAM, *map(str, words)], capture_output=True, text=True, timeout=timeout_s, check=False)


def require(done: subprocess.CompletedProcess[str]) -> str:
    if done.returncode:
        raise RuntimeError(f"{done.args[1:3]} exited with {done.returncode}: {done.stdout}{done.stderr}")
    return done.stdout


def until(test: Callable[[], bool], seconds: float) -> bool:
    end = time.monotonic() + seconds
    while not test():
        if time.monotonic() > end:
            return False
        time.sleep(0.2)
    return True


def click(click_id: str, **more: object) -> dict[str, object]:
    now_ms = int(time.time() * 1000)
    return {"click_id": click_id, "advertiser_id": 17, "ad_id": 1, "event_time": now_ms, "cost_micros": 250_000, **more}


class Cluster:
    def __init__(self, root: Path) -> None:
        self.root = root
        self.dir = root / "cluster"

    @property
    def token(self) -> str:
        return (self.dir / "admin.token").read_text().strip()

    def up(self, *options: object) -> None:
        require(run("local", "up", "--dir", self.dir, *options))
        require(run("status", "--wait", "--dir", self.dir))

    def pids(self, node: int | None = None) -> list[int]:
        folder = f"{self.dir}/node-{'' if node is None else f'{node}/'}".encode()
        found = []
        for file in Path("/proc").glob("[0-9]*/cmdline"):
            with contextlib.suppress(OSError):
                words = file.read_bytes().split(b"\0")
                if b"node" in words and any(word.startswith(folder) for word in words):
                    found.append(int(file.parent.name))
        return found

    def kill(self, node: int | None = None) -> None:
        """Kills one node, or all."""
        for pid in self.pids(node):
            os.kill(pid, signal.SIGKILL)
        until(lambda: not self.pids(node), 30)

    def call(self, path: str, body: object = None, node: int = 1) -> tuple[int, Any]:
        """Asks a node itself. The status is 0 if it doesn't answer."""
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", PORT + node - 1, timeout=30)) as connection:
            try:
                if body is None:
                    connection.request("GET", path, headers=headers)
                else:
                    connection.request("POST", path, json.dumps(body), headers)
                answer = connection.getresponse()
                return answer.status, json.loads(answer.read())
            except (OSError, http.client.HTTPException):
                return 0, None

    def counted(self, node: int = 1) -> int:
        """The clicks of advertiser 17, or -1 if the node can't tell now."""
        now_ms = int(time.time() * 1000)
        query = f"from={now_ms - 3 * 86_400_000}&to={now_ms + 86_400_000}&step=day"
        status, counts = self.call(f"/v1/advertisers/17/counts?{query}", node=node)
        return sum(day["clicks"] for day in counts["windows"]) if status == 200 else -1


@contextlib.contextmanager
def local_cluster(*options: object) -> Iterator[Cluster]:
    """Also puts its token into the environment, for commands that are given a proxy's URL."""
    with tempfile.TemporaryDirectory(prefix="clickledger-") as root:
        cluster = Cluster(Path(root))
        try:
            cluster.up("--port", PORT, "--set", "memory.heap=512m", "--set", "memory.ids=64m", *options)
            os.environ["CLICKLEDGER_TOKEN"] = cluster.token
            yield cluster
        finally:
            cluster.kill()


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextlib.contextmanager
def proxy(*words: object, port: int = PROXY_PORT) -> Iterator[None]:
    with subprocess.Popen(list(map(str, words)), stderr=subprocess.DEVNULL) as process:
        try:
            if not until(lambda: is_listening(port), 10):
                raise RuntimeError(f"{words[0]} did not start")
            yield
        finally:
            process.kill()


def conclude(check: Callable[[], str | None]) -> NoReturn:
    """Exits with 1 if the check names a bug, with 0 if not, and with 2 if it could not be made."""
    try:
        bug = check()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BROKEN: {bug}" if bug else "held")
    sys.exit(1 if bug else 0)

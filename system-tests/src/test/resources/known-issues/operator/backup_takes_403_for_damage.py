#!/usr/bin/env python3
"""A backup takes a bucket's refusal to read for damage to one file, and exits with 0 though its snapshot can't be restored.

A proxy before MinIO plays a rule that moves the archive files to a storage class that can't be read: a GET gets 403 until the
object is written again. The control has no such rule. It needs `minio`.
"""
import http.client
import http.server
import threading

from lib import CONTROL, ENV, PORT, ROOT, Cluster, main, need, run, say, spawn, until

MINIO_PORT, PROXY_PORT = PORT + 80, PORT + 82
URL = f"s3://bills/main?endpoint=http://127.0.0.1:{PROXY_PORT}"
REFUSAL = b"<Error><Code>InvalidObjectState</Code><Message>the object is archived</Message></Error>"

written: set[str] = set()
archived: set[str] = set()


class Proxy(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, format: str, *args: object) -> None:
        pass

    def relay(self) -> None:
        sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.command == "PUT":
            written.add(self.path)
            archived.discard(self.path)
        status, headers, body = 403, {}, REFUSAL
        if self.command != "GET" or self.path not in archived:
            link = http.client.HTTPConnection("127.0.0.1", MINIO_PORT, timeout=60)
            link.request(self.command, self.path, sent, dict(self.headers))
            answer = link.getresponse()
            status, headers, body = answer.status, dict(answer.getheaders()), answer.read()
            link.close()
        headers.pop("Transfer-Encoding", None)
        self.send_response_only(status)
        for name, value in {"Content-Length": str(len(body)), **headers}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = relay


def start_bucket() -> None:
    ENV.update(AWS_ACCESS_KEY_ID="tester", AWS_SECRET_ACCESS_KEY="tester-secret")
    (ROOT / "minio/bills").mkdir(parents=True)
    spawn(["minio", "server", "--address", f"127.0.0.1:{MINIO_PORT}", "--console-address", f"127.0.0.1:{MINIO_PORT + 1}", ROOT / "minio"],
          ROOT / "minio.log", {"MINIO_ROOT_USER": "tester", "MINIO_ROOT_PASSWORD": "tester-secret", "MINIO_UPDATE": "off",
                               "MINIO_BROWSER": "off", "MINIO_CI_CD": "1", "HOME": str(ROOT)})
    need(until(lambda: "API:" in (ROOT / "minio.log").read_text(), 60), "MinIO did not start")
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", PROXY_PORT), Proxy).serve_forever, daemon=True).start()


def check() -> str | None:
    start_bucket()
    cluster = Cluster(nodes=1, shards=1, ledger_shards=1).found()
    for number in range(4):
        cluster.send_clicks(f"segment-{number}", 100)
        need(cluster.operator("backup", "--out", URL)[0] == 0, "a first backup failed")
    if not CONTROL:
        archived.update(path for path in written if path.endswith(".parquet"))
        need(len(archived) > 1, written)

    # Each backup reads only a share of the files, so it may take several until one is refused.
    count = len(archived)
    for _ in range(1 if CONTROL else 20):
        if cluster.operator("backup", "--out", URL)[0] != 0:
            need(not CONTROL, "the backup failed")
            return None
        if len(archived) < count:
            break
    code, text = run("restore", "--from", URL, "--dir", ROOT / "restored", "--nodes", 1, "--port", PORT + 10)
    say(text)
    return None if code == 0 else "a backup takes a 403 for damage and exits with 0, and its snapshot can't be restored"


main(check)

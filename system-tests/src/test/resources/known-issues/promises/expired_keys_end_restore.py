#!/usr/bin/env python3
"""A restore must wait for expired keys to be renewed, whichever call meets them first.

From the first question for an archive file's size, a proxy before MinIO answers for 5 s as to expired keys: 400, with the code
ExpiredToken in the body. An answer to HEAD has no body. With --control only the calls that get a body are refused."""
import http.client
import http.server
import threading
import time

from bucket_rig import CONTROL, MINIO_PORT, PORT, PROXY_PORT, ROOT, START_MS, Cluster, bucket_url, click, main, must, say, start_minio

EXPIRED_S = 5
REFUSAL = b"<Error><Code>ExpiredToken</Code><Message>the keys have expired</Message></Error>"

refused_at: list[float] = []


class Proxy(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, format: str, *args: object) -> None:
        pass

    def is_refused(self) -> bool:
        if CONTROL and self.command == "HEAD":
            return False
        return time.monotonic() < refused_at[0] + EXPIRED_S if refused_at else self.path.endswith(".parquet")

    def relay(self) -> None:
        headers: dict[str, str] = {}
        if self.is_refused():
            refused_at.append(time.monotonic())
            status, body = 400, REFUSAL if self.command == "GET" else b""
        else:
            link = http.client.HTTPConnection("127.0.0.1", MINIO_PORT, timeout=60)
            link.request(self.command, self.path, None, dict(self.headers))
            answer = link.getresponse()
            status, headers, body = answer.status, dict(answer.getheaders()), answer.read()
            link.close()
        headers.pop("Transfer-Encoding", None)
        self.send_response_only(status)
        for name, value in {"Content-Length": str(len(body)), **headers}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_HEAD = relay


def check() -> "str | None":
    start_minio("backups")
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", PROXY_PORT), Proxy).serve_forever, daemon=True).start()
    cluster = Cluster({}, nodes=1)
    cluster.ask("/v1/clicks", [click(f"c-{row}", START_MS) for row in range(100)])
    must("backup", "--dir", cluster.dir, "--out", bucket_url("backups/main"))
    cluster.kill()
    try:
        must("restore", "--from", bucket_url("backups/main", PROXY_PORT), "--dir", ROOT / "restored", "--nodes", 1, "--port", PORT + 10)
    except AssertionError as failure:
        say(failure)
        assert "Status Code: 400" in str(failure)
        return f"expired keys end a restore at once when it asks for a size: it gave up after {time.monotonic() - refused_at[0]:.1f} s"
    assert refused_at, "no call was refused"
    return None


main(check)

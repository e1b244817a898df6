"""A MinIO on loopback with the bucket `backups`, behind a proxy that may change its answers."""
import http.client
import http.server
import threading
from collections.abc import Callable

from lib import ENV, PORT, ROOT, need, spawn, until

MINIO_PORT, PROXY_PORT = PORT + 87, PORT + 89
FOLDER = ROOT / "minio/backups/main"
URL = f"s3://backups/main?endpoint=http://127.0.0.1:{PROXY_PORT}"
Answer = tuple[int, dict[str, str], bytes]

for name in [name for name in ENV if name.lower().endswith("_proxy") or name.startswith("AWS_")]:
    del ENV[name]
ENV.update(AWS_ACCESS_KEY_ID="tester", AWS_SECRET_ACCESS_KEY="tester-secret", AWS_EC2_METADATA_DISABLED="true")


def _ask(method: str, path: str, headers: dict[str, str], body: bytes) -> Answer:
    link = http.client.HTTPConnection("127.0.0.1", MINIO_PORT, timeout=60)
    try:
        link.request(method, path, body or None, headers)
        answer = link.getresponse()
        return answer.status, dict(answer.getheaders()), answer.read()
    except OSError:
        return 502, {}, b""
    finally:
        link.close()


def start(change: Callable[[str, str, Answer], Answer]) -> None:
    """`change` gets the method, the path and MinIO's answer."""
    FOLDER.parent.mkdir(parents=True)
    spawn(["minio", "server", "--address", f"127.0.0.1:{MINIO_PORT}", "--console-address", f"127.0.0.1:{MINIO_PORT + 1}",
           "--certs-dir", ROOT / "minio-certs", ROOT / "minio"], ROOT / "minio.log",
          {"MINIO_ROOT_USER": "tester", "MINIO_ROOT_PASSWORD": "tester-secret", "MINIO_UPDATE": "off", "MINIO_BROWSER": "off",
           "MINIO_CI_CD": "1", "HOME": str(ROOT)})
    need(until(lambda: _ask("GET", "/minio/health/cluster", {}, b"")[0] == 200, 60), "MinIO did not start")

    class Proxy(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def log_message(self, format: str, *args: object) -> None:
            pass

        def relay(self) -> None:
            sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, headers, body = change(self.command, self.path, _ask(self.command, self.path, dict(self.headers), sent))
            headers.pop("Transfer-Encoding", None)
            self.send_response_only(status)
            for name, value in {"Content-Length": str(len(body)), **headers}.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_PUT = do_POST = do_HEAD = do_DELETE = relay

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 128

    threading.Thread(target=Server(("127.0.0.1", PROXY_PORT), Proxy).serve_forever, daemon=True).start()

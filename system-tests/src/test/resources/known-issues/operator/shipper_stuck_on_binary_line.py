#!/usr/bin/env python3
"""No bad line may hold up the good clicks that syslog-ng ships, with the configuration in docs/shippers.md.

A tool appends one line in UTF-16 to the log, with its byte order mark. With --control that line is other rubbish. It needs syslog-ng."""
import json
import re
import shutil
import time
from pathlib import Path

from lib import CONTROL, PORT, ROOT, Cluster, main, need, say, spawn, until

BAD = b"rubbish\n" if CONTROL else b"\xff\xfe" + "rubbish\n".encode("utf-16-le").rstrip(b"\0")


def check() -> str | None:
    cluster = Cluster(nodes=1).found()
    log = ROOT / "clicks.ndjson"

    def append(prefix: str, first: bytes = b"") -> None:
        clicks = ({"click_id": f"{prefix}-{number}", "advertiser_id": 17, "ad_id": 1, "event_time": cluster.now, "cost_micros": 1}
                  for number in range(100))
        with log.open("ab") as out:
            out.write(first + "".join(json.dumps(click) + "\n" for click in clicks).encode())

    append("before")
    manual = re.findall(r"```\n(source clicks.*?)```", Path("docs/shippers.md").read_text(), re.S)[0]
    config = re.sub(r"node\d:7400", f"127.0.0.1:{PORT}", manual).replace("/var/log/clicks.ndjson", str(log))
    config = config.replace("TOKEN", cluster.token).replace("/etc/clickledger/ca.pem", str(cluster.admin / "ca.pem"))
    (ROOT / "syslog-ng.conf").write_text("@version: 3.38\n" + config)
    spawn([shutil.which("syslog-ng") or "/usr/sbin/syslog-ng", "-F", "-e", "--no-caps", "-f", ROOT / "syslog-ng.conf",
           "-R", ROOT / "persist", "-p", ROOT / "pid", "-c", ROOT / "ctl"], ROOT / "shipper.log", {})
    need(until(lambda: cluster.counted() == 100, 40), (ROOT / "shipper.log").read_text())
    append("with", BAD)
    time.sleep(5)
    append("after")
    until(lambda: cluster.counted() == 300, 30, 1)
    say((ROOT / "shipper.log").read_text().splitlines()[-1])
    counted = cluster.counted()
    return None if counted == 300 else f"{counted} of 300 good clicks have arrived"


main(check)

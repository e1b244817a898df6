#!/usr/bin/env python3
"""All replicas lose a file of a sealed day, and that day is offloaded without it. A backup must name the file, and take its snapshot.

With --control the backup is taken before the day is due for offloading. It needs `minio`."""
import os
import subprocess

from lib import CONTROL, DAY_MS, ENV, PORT, PROGRAM, ROOT, START, Cluster, main, must, need, say, spawn, until

PATIENCE_S = 180


def start_buckets() -> dict[str, str]:
    for name in [name for name in ENV if name.startswith("AWS_") or name.lower().endswith("_proxy")]:
        del ENV[name]
    ENV.update(AWS_ACCESS_KEY_ID="tester", AWS_SECRET_ACCESS_KEY="tester-secret", AWS_EC2_METADATA_DISABLED="true")
    for bucket in ("first", "second"):
        os.makedirs(ROOT / "minio" / bucket)
    address = f"127.0.0.1:{PORT + 80}"
    spawn(["minio", "server", "--address", address, "--console-address", f"127.0.0.1:{PORT + 81}", "--certs-dir", ROOT / "certs", ROOT / "minio"],
          ROOT / "minio.log", {"MINIO_ROOT_USER": "tester", "MINIO_ROOT_PASSWORD": "tester-secret", "MINIO_UPDATE": "off",
                               "MINIO_BROWSER": "off", "MINIO_CI_CD": "1", "HOME": str(ROOT)})
    return {"offload_url": f"s3://first/days?endpoint=http://{address}", "offload_mirror": f"s3://second/days?endpoint=http://{address}"}


def check() -> str | None:
    cluster = Cluster(shards=1, ledger_shards=1, **start_buckets()).found()
    cluster.send_clicks("c", 100)
    cluster.move_clock(60 * DAY_MS)
    need(until(lambda: sum(day["state"] == "sealed" for day in cluster.ok("/v1/periods")["periods"]) >= 59, 180), "no seal")
    must("backup", "--dir", cluster.admin, "--out", ROOT / "earlier")  # On a manual clock, only this closes the day's manifest.
    cluster.kill()
    for node in cluster.ids:
        (path,) = cluster.data(node).glob("click-0/files/attempts-*")
        path.unlink()
    cluster.start()
    cluster.await_ready()
    cluster.move_clock((1 if CONTROL else 7) * DAY_MS)
    need(CONTROL or until(lambda: (cluster.ok("/v1/health")["offload"]["through_period"] or "") >= START[:10], 120), "nothing is offloaded")

    backup = spawn([PROGRAM, "backup", "--dir", cluster.admin, "--out", ROOT / "backup"], ROOT / "backup.log", {})
    try:
        say("the backup exits with", backup.wait(PATIENCE_S))
    except subprocess.TimeoutExpired:
        say(f"the backup has not ended after {PATIENCE_S} s")
    say((ROOT / "backup.log").read_text().splitlines()[-1])
    return None if any((ROOT / "backup").glob("*.snapshot")) else f"no snapshot is taken within {PATIENCE_S} s"


main(check)

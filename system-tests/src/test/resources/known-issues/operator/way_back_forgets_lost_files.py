#!/usr/bin/env python3
"""A day is offloaded without 25 lost files, which a backup has. After a spell on 0.4.0, a restore leaves five out and names none.

With --control the node never goes back. It needs minio, and the launcher of 0.4.0 in $PREVIOUS."""
import json
import os

from lib import CONTROL, DAY_MS, ENV, PORT, PROGRAM, ROOT, Cluster, main, must, need, say, spawn, until

OLD = os.environ["PREVIOUS"]
BACKUP = ROOT / "backup"


def start_buckets() -> dict[str, str]:
    ENV.update(AWS_ACCESS_KEY_ID="tester", AWS_SECRET_ACCESS_KEY="tester-secret")
    for bucket in "first", "second":
        (ROOT / "minio" / bucket).mkdir(parents=True)
    spawn(["minio", "server", "--address", f"127.0.0.1:{PORT + 80}", "--console-address", f"127.0.0.1:{PORT + 81}", ROOT / "minio"],
          ROOT / "minio.log", {"MINIO_ROOT_USER": "tester", "MINIO_ROOT_PASSWORD": "tester-secret", "MINIO_UPDATE": "off",
                               "MINIO_BROWSER": "off", "MINIO_CI_CD": "1", "HOME": str(ROOT)})
    endpoint = f"endpoint=http://127.0.0.1:{PORT + 80}"
    return {"offload_url": f"s3://first/days?{endpoint}", "offload_mirror": f"s3://second/days?{endpoint}"}


def restart(cluster: Cluster, program: str) -> None:
    cluster.kill()
    cluster.program = program
    cluster.start()
    cluster.await_ready()


def check() -> str | None:
    buckets = start_buckets()
    cluster = Cluster(1, program=OLD, replicas=1, shards=1, ledger_shards=1, **buckets).found()
    for segment in range(25):
        cluster.send_clicks(f"c{segment}", 10)
        cluster.move_clock(40 * 60_000)
    cluster.move_clock(63 * DAY_MS)
    need(until(lambda: cluster.ok("/v1/periods/2027-05-02")["state"] == "sealed", 120), "no seal")
    restart(cluster, PROGRAM)
    must("backup", "--out", BACKUP, "--dir", cluster.admin)
    lost = list((cluster.data(1) / "click-0/files").glob("attempts-*"))
    need(len(lost) > 20, "too few segments")
    for file in lost:
        file.unlink()
    restart(cluster, PROGRAM)
    cluster.move_clock(4 * DAY_MS)
    need(until(lambda: "day of manifest" in str(cluster.ok("/v1/health")), 200, 1), cluster.ok("/v1/health"))
    if not CONTROL:
        restart(cluster, OLD)
        need(until(lambda: "found of attempts" in str(cluster.ok("/v1/health")), 120, 1), cluster.ok("/v1/health"))
        restart(cluster, PROGRAM)
    must("backup", "--out", BACKUP, "--dir", cluster.admin)
    cluster.kill()

    restored = Cluster(1, "restored", options=("--from-backup", BACKUP), replicas=1, **buckets)
    named = json.loads(must("restore", "--from", BACKUP, "--config", restored.config(1), "--json").splitlines()[0])["lost_files"]
    held = [file for file in lost if any(BACKUP.glob(f"click-0/*{file.name}"))]
    absent = [file for file in held if not (restored.data(1) / "click-0/files" / file.name).exists()]
    say(f"the backup has {len(held)} of {len(lost)} lost files; the restore left {len(absent)} out, and named {named}")
    return f"{len(absent)} files that no bucket has are neither restored nor named" if absent else None


main(check)

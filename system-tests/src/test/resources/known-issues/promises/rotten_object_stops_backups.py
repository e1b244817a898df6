#!/usr/bin/env python3
"""A backup must copy a damaged file again, also if the store notices the damage itself and answers with an error.

One bit flips on MinIO's disk, in an archive file of the backup. MinIO then gives the object's size, but not its bytes.
With --control no bit flips."""
import subprocess

from bucket_rig import CONTROL, ENV, PORT, ROOT, START_MS, Cluster, bucket_url, click, main, must, say, start_minio

URL = bucket_url("backups/main")


def succeeds(*args: object) -> bool:
    done = subprocess.run(["./clickledger", *map(str, args)], capture_output=True, text=True, timeout=300, env=ENV)
    say(args[0], f"(exit {done.returncode})", (done.stdout + done.stderr).strip()[-500:])
    return done.returncode == 0


def flip_a_bit() -> None:
    """MinIO keeps a small object inside its file of metadata."""
    file = min((ROOT / "minio/backups").glob("**/*.parquet/xl.meta"))
    content = bytearray(file.read_bytes())
    content[content.index(b"PAR1") + 20] ^= 1
    file.write_bytes(content)


def check() -> "str | None":
    start_minio("backups")
    cluster = Cluster({}, nodes=1)
    cluster.ask("/v1/clicks", [click(f"c-{row}", START_MS) for row in range(100)])
    backup = ("backup", "--dir", cluster.dir, "--out", URL)
    must(*backup)
    if not CONTROL:
        flip_a_bit()
    if not any(succeeds(*backup, "--recheck") for _ in range(2)):
        return "one flipped bit on the store's disk fails each backup that reads the file, and none copies it again"
    assert succeeds("restore", "--from", URL, "--dir", ROOT / "restored", "--nodes", 1, "--port", PORT + 10)
    return None


main(check)

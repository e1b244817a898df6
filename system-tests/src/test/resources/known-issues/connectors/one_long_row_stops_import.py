"""Behind nginx with its default limit of 1 MiB, one overlong row ends `import`, and most of the good rows are not sent.

With --control the same file goes to a node itself, which rejects that row alone. It needs nginx.
"""

import json

from proxy_rig import CONTROL, PORT, PROXY_URL, click, conclude, local_cluster, nginx, run, until

GOOD_ROWS = 100_000
LONG_LINE = 101


def check() -> str | None:
    with local_cluster("--nodes", 1) as cluster, nginx(cluster.root):
        rows = [click(f"good-{number}") for number in range(GOOD_ROWS)]
        rows.insert(LONG_LINE - 1, click("long", source="x" * 1_100_000))
        file = cluster.root / "clicks.ndjson"
        file.write_text("".join(json.dumps(row) + "\n" for row in rows))
        for _ in range(2):
            done = run("import", file, "--url", f"http://127.0.0.1:{PORT}" if CONTROL else PROXY_URL)
            print(f"exit {done.returncode}: {done.stderr.splitlines()[-1]}")
        is_named = f"{file}:{LONG_LINE}: " in done.stderr
        if until(lambda: cluster.counted() == GOOD_ROWS, 15) and is_named:
            return None
        assert cluster.counted() > 0, "nothing got through the proxy"
        return (
            f"one row that is too long for a proxy stops import: {cluster.counted()} of {GOOD_ROWS} good rows count"
            f" after two runs, and its line is {'named' if is_named else 'not named'}"
        )


if __name__ == "__main__":
    conclude(check)

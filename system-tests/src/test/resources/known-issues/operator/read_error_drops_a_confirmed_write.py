#!/usr/bin/env python3
"""After a power cut, a read error that passes costs a log its last confirmed write for good. Needs `cc`.

Node 3 is down, and nodes 1 and 2 confirm 100 clicks. Then the power goes: the boot marks end, and the other marks go back to their
last sync. At node 2's next start the block that it synced last gives EIO. Node 1 stays away, so an operator vouches for the others.
With --both, node 1 returns with the same error, and nobody vouches. With --control every block can be read.
"""
import os
import shutil
import struct
import subprocess
import sys

from lib import CONTROL, ENV, PROGRAM, ROOT, Cluster, main, need, say, until

BOTH = "--both" in sys.argv
BLOCK = 4096

# In the folder $FAULTS it keeps each file of marks as it was last synced. A link named bad-INODE gives an unreadable block's offset.
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

ssize_t pread64(int fd, void *into, size_t size, off64_t at) {
    struct stat file;
    char link[999], offset[32] = {0};
    fstat(fd, &file);
    snprintf(link, sizeof link, "%s/bad-%lu", getenv("FAULTS"), file.st_ino);
    if (readlink(link, offset, 31) > 0 && at < atoll(offset) + 4096 && at + (long long) size > atoll(offset)) {
        errno = EIO;
        return -1;
    }
    return ((ssize_t (*)(int, void *, size_t, off64_t)) dlsym(RTLD_NEXT, "pread64"))(fd, into, size, at);
}

static int keep_and(const char *call, int fd) {
    char link[64], path[999] = {0}, copy[2000], draft[2020], bytes[1 << 16];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, 998) > 0 && (strstr(path, "/progress.marks") || strstr(path, "/peers.marks"))) {
        snprintf(copy, sizeof copy, "%s%s", getenv("FAULTS"), strrchr(path, '/'));
        snprintf(draft, sizeof draft, "%s.%d", copy, gettid());
        int from = open(path, O_RDONLY), to = open(draft, O_WRONLY | O_CREAT | O_TRUNC, 0600);
        write(to, bytes, read(from, bytes, sizeof bytes));
        close(from);
        close(to);
        rename(draft, copy);
    }
    return ((int (*)(int)) dlsym(RTLD_NEXT, call))(fd);
}

int fsync(int fd) { return keep_and("fsync", fd); }
int fdatasync(int fd) { return keep_and("fdatasync", fd); }
"""


def start(cluster: Cluster, *nodes: int) -> None:
    for node in nodes:
        (ROOT / f"faults-{node}").mkdir(exist_ok=True)
        cluster.start(node, launcher=["env", f"LD_PRELOAD={ROOT}/shim.so", f"FAULTS={ROOT}/faults-{node}", PROGRAM])


def cut_power(cluster: Cluster) -> None:
    cluster.kill()
    for node in 1, 2:
        shutil.rmtree(cluster.dir / f"run-{node}")
        for synced in (ROOT / f"faults-{node}").glob("*.marks"):
            shutil.copy(synced, cluster.config(node))


def spoil_last_block(cluster: Cluster, node: int) -> None:
    segment = max((cluster.data(node) / "click-0/log").glob("log_*.v2"))
    content, number, end = segment.read_bytes(), int(segment.stem[4:]), 0
    while end < len(content) and struct.unpack_from(">I", content, end + 496) == (number,):
        end += 512
    os.link(segment, ROOT / f"faults-{node}/kept")  # so that no other file gets its inode
    os.symlink(str(end - BLOCK), ROOT / f"faults-{node}/bad-{segment.stat().st_ino}")


def check() -> str | None:
    subprocess.run(["cc", "-w", "-shared", "-fPIC", "-x", "c", "-", "-o", ROOT / "shim.so", "-ldl"], input=SHIM, text=True, check=True, env=ENV)
    cluster = Cluster(shards=1)
    start(cluster, 1, 2, 3)
    need(cluster.operator("found")[0] == 0, "not founded")
    cluster.await_ready()
    cluster.send_clicks("first", 100)
    need(cluster.counted() == 100, "the first clicks are not counted")
    cluster.kill(3)
    cluster.send_clicks("first", 1)  # a repeat, which waits for a leader
    cluster.send_clicks("last", 100)
    cut_power(cluster)
    for node in [] if CONTROL else [1, 2] if BOTH else [2]:
        spoil_last_block(cluster, node)

    start(cluster, *([1, 2, 3] if BOTH else [2, 3]))
    until(cluster.is_ready if BOTH else lambda: "nodes trust" in str(cluster.call("/v1/health", node=3)), 90)
    for error in ROOT.glob("faults-*/bad-*"):
        error.unlink()
    say("the read error has passed;", [line for line in cluster.log(2).splitlines() if "Input/output" in line][:1])
    if not BOTH:
        cluster.operator("status")
        cluster.operator("nodes", "trust", 2)
    cluster.await_ready()
    counted = cluster.counted()
    cluster.operator("status")
    return None if counted == 200 else f"200 clicks were confirmed, and {counted} are counted"


main(check)

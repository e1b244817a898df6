#!/usr/bin/env python3
"""All replicas lose an old file, of which the backup has a sound copy. Its day is then offloaded without it. The next backup
and the restore both leave it out, and exit 0. So the restored cluster lacks a file that its backup holds,
and one retraction stops its sealing. Needs `minio`.

With --control the last backup is taken before the day is due for offloading."""
from lib import *

T = ms("2027-03-01T08:00:00Z")


def check():
    minio = Minio("first", "second")
    buckets = dict(offload_url=minio.url("first/days"), offload_mirror=minio.url("second/days"))
    backup = ROOT + "/backup"
    old = Cluster("old", start=T, shards=1, ledger_shards=1, **buckets).up()
    assert old.ok("/v1/clicks", [click(f"c-{i}", T) for i in range(100)])["accepted"] == 100
    old.move(T + 30 * DAY)
    void = dict(verdict_id="v", click_id="c-0", action="void", reason="farm", event_time=T)
    assert old.ok("/v1/verdicts", [void])["rejected"] == 0
    old.move(T + 60 * DAY)
    assert old.sealed(day(old.now - DAY))
    old.must("backup", "--out", backup)

    old.stop()
    for n in old.ids:
        (path,) = glob.glob(old.data(n) + "/click-0/files/attempts-click-*")
        os.remove(path)
    old.start()
    old.move(T + (61 if CONTROL else 67) * DAY)
    assert old.sealed(day(old.now - DAY))
    until(lambda: CONTROL or old.offloaded_through() >= day(T), 45)
    say("offloaded through", old.offloaded_through() or "nothing")
    done = old.cli("backup", "--out", backup)
    say("the backup exits", done.returncode, done.stdout.strip())
    old.stop()
    (copy,) = glob.glob(backup + "/click-0/*attempts-click-*")
    say("the backup holds", os.path.basename(copy))

    new = Cluster("new", port=PORT + 100, backup=backup, **buckets).up()
    say("the restore exits 0, with the lost files", new.restored["lost_files"])
    new.must("gap", "--accept", new.restored["complete_through"])
    assert new.ok("/v1/verdicts", [{**void, "action": "retract"}])["rejected"] == 0
    new.move(old.now + DAY)
    problems = []
    if not new.sealed(day(old.now), 45):
        problems.append(f"{day(old.now)} is not sealed: {new.ok('/v1/periods/' + day(old.now))['waiting_for']}")
    if new.verify(day(T))[0]:
        problems.append(f"{day(T)} can't be exported, though the backup has all its files")
    if problems:
        say(new.problems())
        name = os.path.basename(copy).split("-", 2)[2]
        minio.call("PUT", "first/days/archive/" + name, open(copy, "rb").read())
        say("with the backup's copy put into a bucket by hand, sealed:", new.sealed(day(old.now), 90), new.verify(day(T)))
    return problems


main(check)

# Writing each click once

These are the prototypes of [the decision](../../decisions/write-each-click-once.md). They apply to 732b362d, in order. Patches 1 to 9 are
[those of the click path's study](../../measurements/click-path-of-0.4.1.md), and patch 10 has the designs. All are off by default.

```sh
git worktree add ../once 732b362d
cp -r journal/experiments/write-once ../once/journal/experiments/
cd ../once && here=journal/experiments/write-once
for patch in $here/patches/*; do git apply $patch; done
$here/compare.sh prime

KINDS=1 COURSE=1 $here/compare.sh 1500000:4:13,7500000:4:13 "today A twin B"    # the first sitting
COURSE=1 $here/compare.sh 7000000:9:23 "today A+ B"                             # the second
KINDS=1 $here/side-by-side.sh 25000:4:13 today twin A A0 B0
KINDS=1 SENDER=--set=segment.rows=100000 $here/compare.sh 250000:9:13 "today twin A0 B0"
KINDS=1 MORE="--ids long --sources long --viral 0 --skew 0" $here/side-by-side.sh 120000:4:18 today A B Z
KEEP=kept $here/compare.sh 200000:4:22 A && $here/readers.sh kept/attempts-click-0-0000000000-*
$here/disk.sh
```

They expect 32 cores, gcc, and 40 GB free on a disk named `vda`. `run.py` explains its output.

| design | switches, as `-Dproto.NAME` |
|---|---|
| `twin` | `twin=true` |
| `A`, `B` | `once=blocks`, `once=pages` |
| `A+` | `once=blocks` and `derive=true` |
| `A0`, `B0` | `hole=0` too: even a small entry's whole disk blocks are written only once |
| `Z` | `squeeze=true` |

#!/usr/bin/env bash
# Runs peak.py on a build with a planted fault, which it must find. From the root of a built checkout, as root:
#   faulty.sh modest FOLDER   a modest write that passes another in the leader's queue is confirmed and dropped
#   faulty.sh nosync FOLDER   the nodes' fsync and fdatasync do nothing
set -euo pipefail
here=$(realpath "$(dirname "$0")") to=$(realpath -m "$2") jdk=$(./clickledger --java-home)
"$here/../check-of-tables/variant.sh" same "$to"
cp release/target/classpath "$to/release/target"
if [[ $1 == modest ]]; then
  sed 's/int\[\] usualAndModestRows = .*/& boolean[] passed = {false};/
       s/if (usualAndModestRows\[kind\] >= maxRows) {/if (passed[0] \&\& kind == 1 \&\& next instanceof Pending.Attempts some) { waiting.remove(); some.answer().complete(new Stored(machine.stampMs(), new byte[some.rows()])); continue; }\n& passed[0] |= kind == 0;/' \
    "$(find core/src/main -name Proposer.java)" >"$to/src/Proposer.java"
  "$jdk/bin/javac" -proc:none -cp "$to/lib/*" -d "$to/classes" "$to/src/Proposer.java"
  "$jdk/bin/jar" uf "$to"/lib/clickledger-core-*.jar -C "$to/classes" .
else
  echo 'int fsync(int f) { return 0; } int fdatasync(int f) { return 0; }' | cc -shared -fPIC -x c - -o "$to/nosync.so"
  sed -i "1a export LD_PRELOAD=\"$to/nosync.so \${LD_PRELOAD:-}\"" "$to/clickledger"
fi
cd "$to"
exec unshare -m python3 -B "$here/peak.py" "$to"

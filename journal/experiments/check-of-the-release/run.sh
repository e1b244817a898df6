#!/usr/bin/env bash
# The check of every promise on real nodes. From the root of a checkout, as root:  run.sh FOLDER [regions] [disks] [peak]
# FOLDER gets the logs and records. $PORT is the first of 400 ports, and $SEED the seed. It needs cc, libfaketime, mkfs.ext4 and minio.
set -uo pipefail
[[ ${OWN_MOUNTS:-} ]] || OWN_MOUNTS=1 exec unshare -m "$0" "$@"
here=$(realpath "$(dirname "$0")") out=$(realpath -m "$1") first=${PORT:-7400} seed=${SEED:-1} parts=${*:2} failed=0
tables=$here/../check-of-tables
export TMPDIR=$out/tmp PYTHONDONTWRITEBYTECODE=1 AWS_EC2_METADATA_DISABLED=true AWS_ACCESS_KEY_ID=tester AWS_SECRET_ACCESS_KEY=tester-secret
mkdir -p "$TMPDIR" && ./clickledger -V >/dev/null || exit 2

record() {
  CLICKLEDGER_JAVA_OPTIONS=-XX:TieredStopAtLevel=1 python3 "$tables/load.py" --story "$here/stories.py:$1" --out "$out/$1.pickle" --seed "$seed" --java --pace 2 "${@:2}" &&
    python3 "$tables/check.py" "$out/$1.pickle"
}

regions() {
  PORT=$first record regions --nodes 5 --regions aabbc --real --seconds 160 --long 3 --calm 4 --set shards=4 --set ledger.shards=3 \
    --light region,region,border,border,border,thin,relay,leader,link,oneway,split,reset --heavy killleader,killrelay
}

disks() (
  export MINIO_DIR=$TMPDIR/minio && at=127.0.0.1:$((first + 300))
  mkdir -p "$MINIO_DIR"/{first,second,backups}
  HOME=$TMPDIR MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY MINIO_UPDATE=off MINIO_BROWSER=off MINIO_CI_CD=1 \
    minio server --address "$at" "$MINIO_DIR" >"$out/minio.log" 2>&1 &
  export MINIO_PID=$!
  trap 'kill -9 $MINIO_PID' EXIT
  "$tables/variant.sh" small "$TMPDIR/small" && cp release/target/classpath "$TMPDIR/small/release/target" && cd "$TMPDIR/small" &&
    PORT=$((first + 100)) record disks --nodes 4 --seconds 900 --rate 500 --light pause,leader,link,oneway,reset,stutter --calm 5 --spoil shard,stale,node,flip,cut,keep \
      --set shards=2 --set ledger.shards=1 --set segment.rows=1000 --set heal.after=10s --set retention.hot=1d --set disk.reserve=100m --set backup.interval=5s \
      --set "backup.url=s3://backups/main?endpoint=http://$at" --set "offload.url=s3://first/days?endpoint=http://$at" --set "offload.mirror=s3://second/days?endpoint=http://$at"
)

peak() { PORT=$((first + 200)) python3 "$here/peak.py" "$out"; }

part() {
  [[ ${parts:-regions disks peak} == *$1* ]] || return 0
  "$1" >"$out/$1.log" 2>&1
  local code=$?
  echo "== $1 ended with $code after $SECONDS s" && grep -E '^(archive|budgets|faults|checked|VIOLATED|NOTE|PEAK|the record|[0-9]+ rules)' "$out/$1.log" | cut -c1-300
  return $code
}

git log -1 --format='%h %s'
part disks & beside=$!
part regions || failed=1
wait $beside || failed=1
part peak || failed=1
umount -q "$TMPDIR"/*/c/node-? 2>/dev/null
rm -rf "$TMPDIR"
echo "$([[ $failed == 0 ]] && echo PASSED || echo FAILED) after $SECONDS s"
exit $failed

#!/usr/bin/env bash
# beside.sh peak|storm|cold NODE_CORES SENDER_CORES PORT: one of the other hard cases, from a checkout's root. RATE and SCALE shrink it.
export JAVA_HOME=$(./clickledger --java-home)
case $1 in
  peak)
    ./clickledger bench --cores "$2" --generator-cores "$3" --port "$4" --tmp /dev/shm --set memory.heap=4g --set memory.ids=1g --rate "${RATE:-250000}" --uneven --check 100 \
      --voided 0.15 --request-size 5 --ids long --warm-up 25s --duration "${FOR:-50s}" 2>&1 | python3 -c '
import json, re, sys
said = sys.stdin.read(); r = json.loads(said.splitlines()[-1])
print("peak", *[r[k] for k in ("exact", "confirmed_per_second", "cpu_us_per_attempt", "p50_ms", "p99_ms", "freshness_p99_ms", "generator_cores")], "by 5 s:", *re.findall(r"confirmed +[\d,]+/s +p99 +([\d,.]+)", said))' ;;
  storm) TMPDIR=/dev/shm SECONDS_AT_MOST=85 python3 journal/experiments/spend/at_size.py "$4" "$2" "$3" "--rate ${RATE:-250000} --late 0.97" sleep=20 age=44 ;;
  cold) CORES=$2 GENERATOR=$3 PORT=$4 DATA=. IDS=1g python3 journal/experiments/voids/quiet.py sweep cold ;;
esac

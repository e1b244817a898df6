#!/usr/bin/env bash
# Sends days of the default traffic to one node, seals the last whole one, exports it and verifies it. Run it in a checkout.
# Usage: day.sh FOLDER PORT SEED ATTEMPTS_A_SECOND DAYS SHARDS [SETTING=VALUE ...]
# 5800 a second make 50 million a day. The export stays in FOLDER/export. With SEAL_ONLY=1 it ends after the seal's checks,
# and with CLICKS_ONLY=1 after the export of clicks. With JOBS=PATTERN it runs those of jobs.sh after the seal.
set -euo pipefail
folder=$1 port=$2 seed=$3 rate=$4 days=$5 shards=$6
shift 6
day=$(date -ud "2027-01-03 + $((days - 1)) days" +%F)
cut_ms=$(date -ud "$day 06:15 UTC + 1 day" +%s)000
TIMEFORMAT='%R s, CPU %U + %S'
step() {
  local name=$1
  shift
  printf 'seed %s: %s %s\n' "$seed" "$name" "$({ time "$@" >"$folder/$name.log" 2>&1 || echo FAILED "$(tail -n 2 "$folder/$name.log")"; } 2>&1)"
}
ask() { curl -s -H "Authorization: Bearer $(cat "$folder/cluster/admin.token")" -H 'Content-Type: application/json' "127.0.0.1:$port/v1/$1" "${@:2}"; }
seal() {
  for ((tries = 0; tries < 600; tries++)); do
    ask "periods/$day" | grep '"state":"sealed"' && return
    ask clock -d "{\"now\": $((cut_ms + 10 * tries))}" >/dev/null
    sleep 1
  done
  ask "periods/$day"
  false
}

mkdir -p "$folder"
settings=()
for setting in "shards=$shards" ledger.shards=12 memory.heap=4g memory.ids=1g "$@"; do settings+=(--set "$setting"); done
trap './clickledger local down --dir "$folder/cluster" >/dev/null; rm -rf "$folder/cluster"' EXIT
./clickledger local up --dir "$folder/cluster" --nodes 1 --port "$port" --manual-clock 2027-01-03T00:00:00Z "${settings[@]}" >/dev/null
step load ./clickledger load --dir "$folder/cluster" --scenario day --scale 1 --rate "$rate" --duration $((24 * days))h --seed "$seed" --check 0 --request-size 1000
step seal seal
echo "seed $seed: $(grep -oE '"(attempts|adjustments)":[0-9]+' "$folder/seal.log" | xargs), failed recounts $(grep -c 'The recount of .* failed' "$folder/cluster/node-1/node.log")"
if [[ -n ${JOBS:-} ]]; then
  "$(dirname "$0")/jobs.sh" ./clickledger "$folder/cluster" "$port" "$folder/jobs" "$JOBS"
  exit
fi
if [[ -n ${SEAL_ONLY:-} ]]; then
  # The checks after a seal run on the threads of queries.
  read -r pid _ <"$folder/cluster/node-1/pid" || true
  ticks() { cat /proc/"$pid"/task/*/stat 2>/dev/null | awk '$2 ~ /^\(query/ {sum += $14 + $15} END {print sum}'; }
  while before=$(ticks) && sleep 6 && (($(ticks) - before > 10)); do :; done
  echo "seed $seed: threads of queries $(($(ticks) * 10)) ms"
  exit
fi
step clicks ./clickledger export --clicks --dir "$folder/cluster" --period "$day" --out "$folder/clicks"
[[ -z ${CLICKS_ONLY:-} ]] || exit 0
step export ./clickledger export --dir "$folder/cluster" --period "$day" --out "$folder/export"
./clickledger local down --dir "$folder/cluster" >/dev/null
step verify ./clickledger verify "$folder/export" --scratch "$folder"

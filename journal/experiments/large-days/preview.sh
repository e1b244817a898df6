#!/usr/bin/env bash
# Times previews of rules with a limit over a day of the default traffic on one node, and a short command. Run it in a checkout.
# Usage: preview.sh FOLDER PORT ATTEMPTS_A_SECOND LIMIT...
set -euo pipefail
folder=$1 port=$2 rate=$3
shift 3
trap './clickledger local down --dir "$folder" >/dev/null; rm -rf "$folder"' EXIT
./clickledger local up --dir "$folder" --nodes 1 --port "$port" --manual-clock 2027-01-03T00:00:00Z --set shards=1 --set memory.heap=4g >/dev/null
./clickledger load --dir "$folder" --scenario steady --scale 1 --viral 0 --rate "$rate" --duration 5h --seed 1 --check 0 --request-size 1000 >/dev/null 2>&1
read -r pid _ <"$folder/node-1/pid" || true
ticks() { cat /proc/"$pid"/task/*/stat 2>/dev/null | awk '$2 ~ /^\(query/ {sum += $14 + $15} END {print sum + 0}'; }
TIMEFORMAT=%R
for limit in "$@"; do
  before=$(ticks)
  took=$({ time ./clickledger void --dir "$folder" --from 2027-01-02T00:00:00Z --to 2027-01-05T00:00:00Z --max-clicks-per-minute "$limit" --reason r >"$folder/out" 2>&1 || true; } 2>&1)
  echo "limit $limit: $took s, queries' CPU $((($(ticks) - before) * 10)) ms; $(head -n 1 "$folder/out" | cut -c 1-70)"
done
echo "periods: $(for _ in 1 2 3; do { time ./clickledger periods --dir "$folder" >/dev/null; } 2>&1; done | xargs) s"

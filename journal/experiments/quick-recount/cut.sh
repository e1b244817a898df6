#!/usr/bin/env bash
# Sends the default traffic to three nodes across a cut with no grace, and prints how long the seal took. Then it verifies the day.
# Usage: cut.sh CLICKLEDGER FOLDER PORT ATTEMPTS_A_SECOND MINUTES [SECONDS_BEFORE_THE_CUT_TO_KILL_NODE_2]
set -euo pipefail
cl=$1 folder=$2 port=$3 rate=$4
cut=$((($(date +%s) / 60 + $5 + 1) * 60))
east=$((86400 - cut % 86400))
zone=$( ((east <= 43200)) && date -ud "@$east" +'+%H:%M' || date -ud "@$((86400 - east))" +'-%H:%M')
day=$(date -ud "@$((east <= 43200 ? cut + east - 1 : cut + east - 86401))" +%F)
trap '"$cl" local down --dir "$folder/cluster" >/dev/null' EXIT
mkdir -p "$folder"
"$cl" local up --dir "$folder/cluster" --nodes 3 --port "$port" --set "billing.zone=$zone" --set billing.grace=0s --set memory.heap=2g --set memory.ids=512m >/dev/null
"$cl" load --dir "$folder/cluster" --rate "$rate" --duration $((cut + 15 - $(date +%s)))s --routing --check 0 >"$folder/load.log" 2>&1 &
if [[ -n ${6:-} ]]; then
  sleep $((cut - $6 - $(date +%s)))
  read -r pid _ <"$folder/cluster/node-2/pid" || true
  kill -9 "$pid"
fi
sleep $((cut - 1 - $(date +%s)))
until state=$(curl -s -H "Authorization: Bearer $(cat "$folder/cluster/admin.token")" "127.0.0.1:$port/v1/periods/$day") && [[ $state == *'"state":"sealed"'* ]]; do
  echo "$(($(date +%s) - cut)) s: $(grep -o '"waiting_for":\[[^]]*' <<<"$state")" >>"$folder/waits.log"
  (($(date +%s) < cut + 300))
  sleep 0.25
done
echo "sealed $(($(date +%s%3N) - 1000 * cut)) ms after the cut: $(grep -oE '"(attempts|adjustments)":[0-9]+' <<<"$state" | xargs)"
wait
grep -hE 'WARN.*[Rr]ecount' "$folder"/cluster/node-*/node.log || true
"$cl" export --dir "$folder/cluster" --period "$day" --out "$folder/export" >/dev/null
"$cl" verify "$folder/export" --scratch "$folder" | tail -n 3

#!/usr/bin/env bash
# repeats.sh CLICKLEDGER NEW_DIR PORT
# Sends only new clicks, all to node 1, while nodes 2 and 3 are paused in turn, eight times for a second. Prints the duplicates and the longest gap.
program=$1 dir=$2 port=$3
"$program" local up --dir "$dir" --port "$port" >/dev/null 2>&1
"$program" load --url "http://127.0.0.1:$port" --token-file "$dir/admin.token" --rate 30000 --retries 0 --voided 0 --warm-up 12s --duration 26s >"$dir/load.log" 2>&1 &
sleep 15
for node in 2 3 2 3 2 3 2 3; do
  pid=$(awk "{print \$1; exit}" "$dir/node-$node/pid")
  kill -STOP "$pid"; sleep 1; kill -CONT "$pid"; sleep 2
done
wait $! && echo exact
curl -s "http://127.0.0.1:$port/metrics" | grep '^clickledger_gateway_attempts_total'
grep -i -A2 'gap' "$dir/load.log"
"$program" local down --dir "$dir" >/dev/null 2>&1

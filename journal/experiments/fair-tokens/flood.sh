#!/usr/bin/env bash
# Times a token with 2,000 clicks/s beside another token's flood, on three nodes. Run it in a checkout.
# Usage: flood.sh FOLDER PORT NODE_CORES SENDER_CORES FLOOD_RATE [OPTIONS OF THE FLOOD ...]
set -euo pipefail
folder=$1 port=$2 nodes=$3 senders=$4 rate=$5
shift 5
send=$(dirname "$0")/../voids/Send.java
trap './clickledger local down --dir "$folder" >/dev/null; rm -rf "$folder"' EXIT
taskset -c "$nodes" ./clickledger local up --dir "$folder" --port "$port" --set purpose=test --set memory.heap=2g --set memory.ids=512m >/dev/null
token=$(./clickledger token create edge --role ingest --dir "$folder" 2>/dev/null)
flood() { CLICKLEDGER_JAVA_OPTIONS="-Xms${HEAP_GB:-8}g -Xmx${HEAP_GB:-8}g -XX:NewRatio=1 -XX:+AlwaysPreTouch" taskset -c "$senders" ./clickledger load --dir "$folder" --scale 1 --warm-up 0s --check 100 --buffer 400 --json "$@" 2>"$folder/progress"; }
modest() { taskset -c "$senders" "$(./clickledger --java-home)/bin/java" -Dtoken="$token" -Dports="$port,$((port + 1)),$((port + 2))" -Drate=2000 -Dsize=20 -Dconnections=300 -Dstream="$1" -Dseconds="$2" "$send" clicks | tail -n 1; }
flood --rate $((rate / 8)) --duration 20s "$@" >/dev/null
modest 1 26 | sed 's/^/from before the flood, /' &
flood --rate "$rate" --duration 25s "$@" | python3 -c '
import json, sys
load = json.load(sys.stdin); phase = load["phases"][-1]
print("flood: %d/s, %d refused, %s differences" % (phase["confirmed"] / phase["seconds"], phase["refused_attempts"], load["check"]["differences"]))' &
sleep 8
modest 2 15 | sed 's/^/within the flood, /'
wait

#!/usr/bin/env bash
# Times confirmations while three local nodes go from one unpacked release to another, one goes back, and the upgrade is finished.
#   rolling_upgrade.sh OLD NEW FOLDER PORT [steady]
# With "steady" it restarts nothing, for comparison. Prime both releases first.
old=$1/clickledger new=$2/clickledger dir=$3
"$old" local up --dir "$dir" --port "$4" --set memory.heap=2g --set memory.ids=256m >/dev/null || exit
trap '"$new" local down --dir "$dir"' EXIT
"$old" load --dir "$dir" --duration 200s --warm-up 20s 2>/dev/null &
sleep 35

restart() { # release, node
  local pid
  pid=$(<"$dir/node-$2/pid")
  kill "$pid"
  while kill -0 "$pid" 2>/dev/null; do sleep 0.1; done
  "$1" local up --dir "$dir" --only "$2" >/dev/null
  "$1" status --dir "$dir" --wait >/dev/null
  sleep 15
}

if [[ ${5:-} != steady ]]; then
  restart "$new" 1
  restart "$new" 2
  restart "$old" 2
  restart "$new" 2
  restart "$new" 3
  "$new" upgrade finish --dir "$dir"
fi
wait

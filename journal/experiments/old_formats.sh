#!/usr/bin/env bash
# Upgrades three local nodes under load, and has the load check its totals. Each release is the path of its ./clickledger.
#   old_formats.sh killed CREATOR RUNNER NEW PORT   RUNNER serves what CREATOR made. All nodes are killed, and NEW starts them
#   old_formats.sh rolled OLD OLD NEW PORT          every node goes to NEW, and then back
way=$1 creator=$2 old=$3 new=$4 dir=$(mktemp -d)/cluster
trap '"$new" local down --dir "$dir" >/dev/null; rm -r "${dir%/*}"' EXIT
"$creator" local up --dir "$dir" --port "$5" --set memory.heap=1g >/dev/null || exit
if [[ $creator != "$old" ]]; then
  "$creator" local down --dir "$dir" >/dev/null
  "$old" local up --dir "$dir" >/dev/null
fi
"$old" upgrade status --dir "$dir" | sed -n 1p
"$old" load --dir "$dir" --rate 10000 --check 300 --duration "$([[ $way == killed ]] && echo 50s || echo 200s)" --json >"$dir/load.json" 2>"$dir/load.log" &
load=$!
sleep 20

stop() { # signal, node
  local pid
  pid=$(<"$dir/node-$2/pid")
  kill "-$1" "$pid"
  while kill -0 "$pid" 2>/dev/null; do sleep 0.1; done
}

if [[ $way == killed ]]; then
  for node in 1 2 3; do stop KILL $node & stops+=($!); done
  wait "${stops[@]}"
  SECONDS=0
  "$new" local up --dir "$dir" >/dev/null
  echo "serving $SECONDS s after the kill"
else
  for release in "$new" "$old"; do
    for node in 1 2 3; do
      stop TERM $node
      "$release" local up --dir "$dir" --only $node >/dev/null
      "$release" status --dir "$dir" --wait >/dev/null
    done
    echo "all on $("$release" --version) after $SECONDS s"
  done
fi
wait $load
echo "the load exits with $?"
tail -1 "$dir/load.json"
"$new" status --dir "$dir" --wait >/dev/null && echo healthy
"$new" upgrade status --dir "$dir" | sed -n 1p
grep -hE 'ERROR|FormatException|needs a newer|damaged|gives up its vote|outvoted|set aside' "$dir"/node-*/*.log | head

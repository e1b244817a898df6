#!/usr/bin/env bash
# Follows docs/upgrading.md on three nodes with TLS and the real clock: forth, back, forth and the finish, all under load.
# Each node has its own folder in place of /opt, and a signal stands in for systemctl. Yesterday is cut as the load ends.
#   upgrade_by_the_manual.sh OLD.tar.gz NEW.tar.gz PORT SECONDS [LOAD'S OPTIONS]
# PRIME=1 primes on the first way forth. SETTINGS goes to init. The steps begin after BEGIN seconds, and go back once a file SAVED is there.
old_archive=$1 new_archive=$2 port=$3 seconds=$4 dir=$(mktemp -d)
shift 4
admin=(--dir "$dir/cluster/admin") old=$dir/old/clickledger new=$dir/new/clickledger
say() { echo "$SECONDS s: $*"; }
must() { "$@" || { say "FAILED: $*"; exit 1; }; }
unpack() { mkdir -p "$2" && tar xzf "$1" -C "$2" --strip-components 1; }
start() { "$dir/opt-$1/clickledger/clickledger" node --config "$dir/cluster/node-$1" >>"$dir/$1.log" 2>&1 & pids[$1]=$!; }
stop() { kill "${pids[$1]}"; wait "${pids[$1]}"; }
settle() { must "$old" status --wait "${admin[@]}" >/dev/null; say "node $1 runs $("$dir/opt-$1/clickledger/clickledger" --version)"; sleep 10; }
forth() {
  local opt=$dir/opt-$1
  rm -rf "$opt/clickledger.old" "$opt/clickledger.new"
  unpack "$new_archive" "$opt/clickledger.new"
  [[ -z $2 ]] || must "$opt/clickledger.new/clickledger" prime --port $((port + 100)) >"$dir/prime.log" 2>&1
  stop "$1"
  mv "$opt/clickledger" "$opt/clickledger.old" && mv "$opt/clickledger.new" "$opt/clickledger"
  start "$1"
  settle "$1"
}
back() {
  stop "$1"
  rm -r "$dir/opt-$1/clickledger" && mv "$dir/opt-$1/clickledger.old" "$dir/opt-$1/clickledger"
  start "$1"
  settle "$1"
}
trap 'kill -9 "${pids[@]}" $load 2>/dev/null; echo "the logs are in $dir"' EXIT

unpack "$old_archive" "$dir/old"
unpack "$new_archive" "$dir/new"
# In this zone the day has just begun, so late clicks are yesterday's.
hour=$((10#$(date -u +%H)))
zone=Etc/GMT$(printf %+d $((hour > 12 ? hour - 24 : hour)))
grace=$((10#$(date -u +%M) + (seconds + ${BEGIN:-20}) / 60 + 1))m
must "$old" init --out "$dir/cluster" --node "127.0.0.1:$port,127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2))" --set purpose=test \
  --set memory.heap=1g --set "billing.zone=$zone" --set "billing.grace=$grace" $SETTINGS >/dev/null
yesterday=$(TZ=$zone date -d yesterday +%F)
for node in 1 2 3; do
  sed -i "s|^data.dir=.*|data.dir=$dir/data-$node|; s|0.0.0.0|127.0.0.1|" "$dir/cluster/node-$node/node.properties"
  unpack "$old_archive" "$dir/opt-$node/clickledger"
  start $node
done
must "$old" found "${admin[@]}" >/dev/null
must "$old" status --wait "${admin[@]}" >/dev/null
"$old" load "${admin[@]}" --duration "${seconds}s" --late 0.3 --json "$@" >"$dir/load.json" 2>"$dir/load.log" &
load=$!
sleep "${BEGIN:-20}"
must "$old" backup "${admin[@]}" --out "$dir/backup" >/dev/null 2>&1

for node in 1 2 3; do forth $node "$PRIME"; done
for node in ${SAVED:+1 2 3}; do
  for _ in {1..60}; do [[ -z $(find "$dir/data-$node" -name "$SAVED") ]] || break; sleep 1; done
  say "node $node has $(find "$dir/data-$node" -name "$SAVED" | wc -l) of $SAVED"
done
"$new" upgrade status "${admin[@]}"
for node in 1 2 3; do back $node; done
for node in 1 2; do forth $node; done
"$new" upgrade finish "${admin[@]}" && { say "FAILED: the finish was not refused"; exit 1; }
forth 3
must "$new" upgrade finish "${admin[@]}"
kill -0 $load && say "finished, and the load still runs"

wait $load
say "the load exits with $?"
tail -1 "$dir/load.json"
until "$new" periods "${admin[@]}" | grep "$yesterday.*sealed"; do sleep 5; done
must "$new" export --period "$yesterday" "${admin[@]}" --out "$dir/export" >/dev/null 2>&1
must "$new" verify "$dir/export"
must "$new" backup "${admin[@]}" --out "$dir/backup" >/dev/null 2>&1
must "$new" status --wait "${admin[@]}"
grep -hE 'ERROR|FormatException|needs a newer|damaged|gives up its vote|outvoted|set aside|mended' "$dir"/?.log | cut -c1-250 | head
stop 1
timeout 60 "$old" node --config "$dir/cluster/node-1" 2>&1 | tail -2

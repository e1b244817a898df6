#!/bin/bash
# Follows the runbooks for a new authority and a lost admin token on three processes, under load.
# Usage: new_authority.sh CLICKLEDGER NEW_FOLDER PORT
set -eu
cl=$1 port=$3
mkdir "$2" && cd "$2"
say() { echo "== $(date +%T) $*"; }
start() { "$cl" node --config "c/node-$1" >> "node-$1.log" 2>&1 & pid[$1]=$!; }
step() {
  say "$1"
  rm -rf out && "$cl" certificates "$1" --dir c/admin --out out > /dev/null
  for i in 1 2 3; do cp out/node-$i/* c/node-$i/; done
  until "$cl" certificates status --dir c/admin > status.txt; do sleep 1; done
  cat status.txt
}
load() { "$cl" load --dir c/admin --token-file load.token --duration "$2" --seed "$1" > "load-$1.txt" 2>&1 & loader=$!; }
terms() { grep -ci 'leads\|elect' node-*.log || true; }
trap 'kill $(jobs -p); wait' EXIT

"$cl" init --out c --node "127.0.0.1:$port,127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2))" \
  --set purpose=test --set memory.heap=1g --set memory.ids=256m --set shards=3 > /dev/null
for i in 1 2 3; do
  sed -i "s,^data.dir=.*,data.dir=$PWD/data-$i,; s,0\.0\.0\.0,127.0.0.1," c/node-$i/node.properties
  start $i
done
"$cl" found --dir c/admin && "$cl" status --dir c/admin --wait > /dev/null
"$cl" token create load --role operator --expires 1h --dir c/admin > load.token

step add-ca
load 1 150s
sleep 40; step renew
sleep 10; terms; step drop-ca
sleep 10; terms

say reset-admin
mv c/admin/admin.token lost.token
"$cl" token reset-admin --dir c/admin
for i in 1 2 3; do
  cp c/admin/cluster.def c/node-$i/
  kill "${pid[$i]}"; wait "${pid[$i]}" || true
  start $i
  "$cl" status --dir c/admin --url "https://127.0.0.1:$((port + i - 1))" --wait | sed -n 1p
done
"$cl" token list --dir c/admin --token-file lost.token && exit 1
"$cl" token list --dir c/admin
say restarted
wait $loader
say "the totals are exact"

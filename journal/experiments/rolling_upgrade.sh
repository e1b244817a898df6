#!/usr/bin/env bash
# Times confirmations while three local nodes go from this checkout to a build that is one format version on, one goes back, and
# the upgrade is finished. Run it in the checkout.
#   rolling_upgrade.sh build NEXT_FOLDER
#   rolling_upgrade.sh NEXT_FOLDER RATE [PORT]
if [[ $1 == build ]]; then
  set -e
  mkdir -p "$2"
  tar c --exclude=target --exclude=.git . | tar x -C "$2"
  cd "$2/core/src/main/java/clickledger/core"
  added='@clickledger.core.io.Since(2) boolean added, ' gate='context.formatVersion() >= 2, '
  sed -i '/int newest()/{n;s/return [0-9]*/return 2/}' io/FormatVersion.java
  sed -i "s/record DeliverBatches(/&$added/" ledger/DeliverBatches.java
  sed -i "s/new DeliverBatches(/&$gate/" clicks/outbox/BatchSender.java
  sed -i "s/record Gather(/&$added/" ledger/shard/LedgerCommand.java
  sed -i "s/new Gather(/&$gate/" ledger/shard/BatchIntake.java
  grep -rl "new DeliverBatches(" "$2/bench/src/main" | xargs -r sed -i "s/new DeliverBatches(/&false, /"
  exec "$2/clickledger" --version
fi

old=./clickledger new=$1/clickledger dir=$(mktemp -d)/cluster
$old local up --dir "$dir" --port "${3:-7400}" >/dev/null || exit
trap '"$new" local down --dir "$dir" >/dev/null; rm -r "${dir%/*}"' EXIT
$old load --dir "$dir" --rate "$2" --check 300 --duration 150s --warm-up 25s --json 2>/dev/null | tail -1 &
sleep 30

restart() { # release, node
  local pid
  pid=$(<"$dir/node-$2/pid")
  kill "$pid"
  while kill -0 "$pid" 2>/dev/null; do sleep 0.1; done
  "$1" local up --dir "$dir" --only "$2" >/dev/null
  "$1" status --dir "$dir" --wait >/dev/null
  sleep 8
}

restart "$new" 1
restart "$new" 2
restart $old 2
restart "$new" 2
restart "$new" 3
"$new" upgrade finish --dir "$dir"
echo "finished after $SECONDS s"
wait

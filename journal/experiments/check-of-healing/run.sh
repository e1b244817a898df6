#!/usr/bin/env bash
# From the root of a built checkout: run.sh STORY RECORD [options of load.py], and then ../check-of-tables/check.py RECORD.
# The story `comebacks` needs RATE=300k and --nodes 4 --set heal.after=15s, and `upgrade` needs --old.
here=$(dirname "$0")
CLICKLEDGER_JAVA_OPTIONS=-XX:TieredStopAtLevel=1 exec python3 "$here/../check-of-tables/load.py" --story "$here/stories.py:$1" --out "$2" \
  --seconds 600 --rate 1999 --pace 8 --light none --verify 4 --start 2027-03-02T20:00:00Z \
  --set copy.rate="${RATE:-1g}" --set shards=2 --set ledger.shards=1 "${@:3}"

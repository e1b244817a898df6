#!/usr/bin/env bash
# Times the seal and the jobs of days of 25 and 2.5 million attempts side by side, each lane on 8 of 32 cores. Run it in a built checkout.
#   rows.sh prepare|round FOLDER      `prepare` is for 0.4.1's checkout, and needs PYTHON to have DuckDB
set -uo pipefail
here=$(dirname "$(readlink -f "$0")") data=$2 port=${PORT:-13000} part=${PART:-1}
cores=(${LANES:-0-7 8-15 16-23 24-31})
lane() { timeout 230 taskset -c "${cores[$1]}" "${@:2}" 2>&1 | tail -c 650; }

if [[ $1 == prepare ]]; then
  mkdir -p "$data"
  timeout 240 "$here/rows.py" prepare "$data/large" "$port" $((2900 / part)) &
  timeout 240 "$here/rows.py" prepare "$data/second" $((port + 100)) $((2900 / part)) &
  timeout 240 "$here/rows.py" prepare "$data/small" $((port + 200)) $((290 / part)) &
  "${PYTHON:-python3}" "$here/../click_files.py" "$data/s" $((1000000 / part)) 1799140000000 3600000 csv parquet >/dev/null
  "${PYTHON:-python3}" "$here/../click_files.py" "$data/l" $((10000000 / part)) 1799140000000 3600000 csv parquet >/dev/null
  for size in s:200000 l:2000000; do
    "${PYTHON:-python3}" "$here/../click_files.py" "$data/old-${size%:*}" $((${size#*:} / part)) 1798900000000 3600000 csv >/dev/null
  done
  wait
  sync
else
  lane 0 "$here/rows.py" run "$data/large" "$port" seal export verify ${NEW:+clicks} >"$data/0.txt" &
  lane 1 "$here/rows.py" run "$data/second" $((port + 100)) ledger ${NEW:+ledger} >"$data/1.txt" &
  lane 2 "$here/rows.py" run "$data/small" $((port + 200)) ledger seal export verify ${NEW:+clicks} start start start >"$data/2.txt" &
  {
    lane 3 python3 "$here/../file_jobs.py" ./clickledger "$data/node" $((port + 300)) "import $data/"{s,l}.csv "backfill --name a --apply $data/old-"{s,l}.csv |
      sed 's/ [0-9,]* rows: / /; s/, 0 duplicate, 0 bad, 0 un.*//; s/--name a //' | cut -c1-90
    lane 3 "$here/preview.sh" "$data/preview" $((port + 400)) $((700 / part)) 10 3 | cut -c1-100
  } >"$data/3.txt" &
  wait
  cat "$data"/[0-3].txt
fi

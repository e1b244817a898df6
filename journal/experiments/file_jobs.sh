#!/usr/bin/env bash
# Times import, backfill and a backfill's search side by side, each on 8 of 32 cores. Run it in a built checkout.
#   file_jobs.sh prepare|round FILES LOCATORS      `prepare` is for the newer checkout, and needs PYTHON to have DuckDB
set -uo pipefail
here=$(dirname "$(readlink -f "$0")") files=$2 locators=$3 scale=${SCALE:-1000000}
cores=(${CORES:-0-7 8-15 16-23 24-31})

search() {
  java=$(./clickledger --java-home)/bin/java
  taskset -c "${cores[3]}" "$java" -Xmx2g -XX:+UseParallelGC --enable-native-access=ALL-UNNAMED -Dids="$1" -Dseconds="$2" \
    -cp "$locators/classes:blocks/target/classes:core/target/classes:storage/target/classes:$(cat release/target/classpath)" \
    clickledger.storage.ids.BackfillBenchmark "$locators/$1" | sed "s/^/$(($1 / 1000000))M /; s/ of CPU a row//"
}

jobs() {
  (cd "$files" && taskset -c "${cores[$1]}" python3 "$here/file_jobs.py" "$OLDPWD/clickledger" "$files/node$1" $((${PORT:-13000} + 100 * $1)) "${@:2}") |
    sed 's/ [0-9,]* rows: / /; s/, 0 duplicate, 0 bad, 0 un.*//' | cut -c1-110
}

if [[ $1 == prepare ]]; then
  mkdir -p "$files" "$locators/classes"
  write() { "${PYTHON:-python3}" "$here/click_files.py" "$files/$1" "$2" "$3" 3600000 "${@:4}" >/dev/null; }
  for kind in csv parquet; do
    write "s" "$scale" 1799140000000 $kind &
    write "l" $((10 * scale)) 1799140000000 $kind &
  done
  write s $((scale / 2)) 1799140000000 ndjson &
  write l $((5 * scale)) 1799140000000 ndjson &
  write old-s $((scale / 5)) 1798900000000 csv &
  write old-l $((2 * scale)) 1798900000000 csv &
  "$(./clickledger --java-home)/bin/javac" -d "$locators/classes" -cp "$(cat release/target/classpath)" \
    storage/src/test/java/clickledger/storage/ids/BackfillBenchmark.java || exit
  cores[3]=${ALL_CORES:-0-31}
  search $((50 * scale)) 0 >/dev/null
  search $((500 * scale)) 0 >/dev/null
  wait
else
  jobs 0 "import s.csv" "import l.csv" >"$files/0.txt" 2>&1 &
  jobs 1 "import s.ndjson" "import l.ndjson" "import s.parquet" "import l.parquet" >"$files/1.txt" 2>&1 &
  jobs 2 "backfill --name a old-"{s,l}.csv "backfill --name a --apply old-"{s,l}.csv >"$files/2.txt" 2>&1 &
  { search $((50 * scale)) 5 && search $((500 * scale)) 5; } >"$files/3.txt" 2>&1
  wait
  cat "$files"/[0-3].txt
fi

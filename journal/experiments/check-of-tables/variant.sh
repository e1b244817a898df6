#!/usr/bin/env bash
# Copies a built checkout's jars into a folder that runs by itself. Run it in the checkout.
#   variant.sh same FOLDER     unchanged
#   variant.sh small FOLDER    tables of ids are saved from about 2,500 ids on, not from 30 million
#   variant.sh faulty FOLDER   the same, with a planted fault: it believes any saved stripe whose checksums hold
#   variant.sh indexed FOLDER  as small, and every run of verdict histories is large, spans at most 12 h, and has 8-bit keys in its index
set -e
to=$2 ids=storage/src/main/java/clickledger/storage/ids jdk=$(./clickledger --java-home)
mkdir -p "$to/lib" "$to/src" "$to/release/target"
cp clickledger "$to"
tr : '\n' <release/target/classpath | grep -v duckdb_jdbc | xargs cp -t "$to/lib"
ln -s "$PWD/release/target/native" "$to/lib/native"
ln -s "$PWD/release/target/native" "$to/release/target/native"
[[ $1 == same ]] && exit
sed 's/PART_LINES = 12 \* 1024/PART_LINES = 32/; s/STRIPE_BITS = 8/STRIPE_BITS = 3/' $ids/TableShape.java >"$to/src/TableShape.java"
if [[ $1 == faulty ]]; then
  sed '/requireNewestIds(part, live, name)/d; s/saved.leadsTo(live)/saved.end() <= live.end()/' $ids/SavedTable.java >"$to/src/SavedTable.java"
fi
if [[ $1 == indexed ]]; then
  sed 's/StoreShape(4 << 20, 4, 40)/StoreShape(0, 2, 8)/' $ids/../verdicts/StoreShape.java >"$to/src/StoreShape.java"
  sed 's/MAX_SPAN_MS = 8 \* 86_400_000L/MAX_SPAN_MS = 43_200_000L/' $ids/../verdicts/RunMerge.java >"$to/src/RunMerge.java"
fi
"$jdk/bin/javac" -proc:none -cp "$to/lib/*" -d "$to/classes" "$to"/src/*.java
"$jdk/bin/jar" uf "$to"/lib/clickledger-storage-*.jar -C "$to/classes" .

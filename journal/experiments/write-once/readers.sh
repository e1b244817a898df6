#!/usr/bin/env bash
# readers.sh FILE, from the root of a built checkout with the patches. FILE is an attempts file of design A, which KEEP=FOLDER has run.py keep.
set -e
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
java=$(./clickledger --java-home)/bin
"$java/javac" -nowarn -proc:none -d "$work" -cp "$(cat release/target/classpath)" "$(dirname "$0")/Readers.java"
for mode in blocks pages; do
  "$java/java" -Xms2g -Xmx2g -XX:+UseSerialGC -XX:+AlwaysPreTouch --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
    -Djava.io.tmpdir="$work" -Dproto.once=$mode -cp "$work:$(cat release/target/classpath)" clickledger.storage.archive.Readers "$1" "$work/$mode"
done

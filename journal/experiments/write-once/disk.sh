#!/usr/bin/env bash
# The disk's MB/s in every 4 s, with three direct writers that sync each MiB: over the same 128 MiB, and then into new files. It needs 40 GB.
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
head -c 128M /dev/urandom >"$work/random"
sectors() { awk '$3 == "vda" { print $10 }' /proc/diskstats; }
for kind in old new; do
  end=$((SECONDS + 20))
  for writer in 1 2 3; do
    for ((n = 0; SECONDS < end; n++)); do
      [[ $kind == new ]] && file=$writer-$n || file=$writer
      dd if="$work/random" of="$work/$file" bs=1M count=128 oflag=direct,dsync conv=notrunc status=none
    done &
  done
  printf '%s' $kind
  for _ in 1 2 3 4 5; do
    before=$(sectors)
    sleep 4
    printf ' %d' $((($(sectors) - before) * 512 / 4000000))
  done
  echo
  wait
done

#!/usr/bin/env bash
# side-by-side.sh PHASES DESIGN...: up to five designs at once, for light loads. Each has five cores, one for its generator, and a loopback device.
# The senders post plain JSON, the beat is the usual one, and segments are small enough to roll.
# MORE has further options for bench.
here=$(dirname "$0")
core=0
for design in "${@:2}"; do
  SENDER=--set=segment.rows=100000 CORES=$core-$((core + 4)) GENERATOR=$((core + 5)) \
    unshare -rn bash -c 'ip link set lo up && exec "$@"' - "$here/compare.sh" "$1" "$design" $MORE &
  core=$((core + 6))
done
wait

#!/bin/bash
# Compares settings within warm clusters of a primed build with knobs.patch. It needs 32 cores, and for `high` 50 GB in /dev/shm.
run="timeout 250 $(dirname "$0")/run.py"
if [[ $1 == low ]]; then
  CORES=0-6 GENERATOR=7-8 PORT=7400 $run 250k "0.25 90 96 knobs=5:1,10:1,20:1" > /tmp/low1 2>&1 &
  CORES=9-13 GENERATOR=14-15 PORT=7600 $run 25k "0.025 90 96 --scale 0.1 knobs=5:1,10:0.2,20:0.2" > /tmp/low2 2>&1 &
  CORES=16-27 GENERATOR=28-31 DATA=/dev/shm PLACE="--zones 2,2,1 --round-trip 10,60,70 --tcp cubic" \
    unshare -rn $run regions "0.25 110 66 knobs=5:1,10:1" > /tmp/low3 2>&1
  wait
  cat /tmp/low[123]
else
  old="3 1 7 --routing --request-size 500" new="3 1 7 --routing"
  DATA=/dev/shm METHODS=900 $run high "2 30 5 --routing" "$old" "$new" "$old" "$new" "$old" "$new" "3.5 2 8 --routing profile" \
    "5.5 0 21 --routing knobs=10:1,20:1" "5.5 0 16 --routing knobs=0:1:recount"
fi

#!/bin/bash
# Runs one group of cases in a primed build with knobs.patch. It needs 32 cores, and 40 GB in /dev/shm.
run="timeout 200 $(dirname "$0")/run.py"
case $1 in
  table)
    $run new "1 17 4" "0.25 0 21 knobs=5:1,10:1,20:1" "2.4 1 6" "3.5 2 7 profile --routing --request-size 500" \
      "3.5 1 7 profile --routing" "6 1 9 --routing"
    ;;
  top) # Needs no patch.
    $run top "5.5 24 10 --routing"
    ;;
  knobs)
    CORES=24-29 GENERATOR=30-31 PORT=7600 $run 25k "0.025 44 36 --scale 0.1 knobs=5:1,10:0.2,20:0.2" &
    CORES=13-20 GENERATOR=21-23 PORT=7500 DATA=/dev/shm $run recount "1.8 30 4 --routing" "4.5 0 31 --routing knobs=0:1,0:1,0:1,0:1:r,0:1:r,0:1:r" &
    CORES=0-9 GENERATOR=10-12 DATA=/dev/shm PLACE="--zones 2,2,1 --round-trip 10,60,70 --tcp cubic" \
      unshare -rn $run regions "0.25 44 36 knobs=5:1,10:1"
    wait
    ;;
  traffic)
    export DATA=/dev/shm
    CORES=0-7 GENERATOR=24-25 PORT=7400 $run default "1 28 8 --routing" &
    CORES=8-15 GENERATOR=26-27 PORT=7500 $run flat "1 28 8 --routing --viral 0 --skew 0" &
    CORES=16-23 GENERATOR=28-31 PORT=7600 $run long "1 28 8 --routing --ids long"
    wait
    ;;
esac

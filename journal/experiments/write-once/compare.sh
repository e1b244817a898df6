#!/usr/bin/env bash
# From the root of a checkout with the patches, on a quiet machine of 32 cores:
#   compare.sh prime
#   compare.sh PHASES "DESIGN..." [bench's options]    one design after the other; run.py explains PHASES
run=$(dirname "$0")/run.py
if [[ $1 == prime ]]; then
  ./clickledger -V
  JAVA_TOOL_OPTIONS="-Dproto.primeNative=true -Dproto.reuse=true -Dproto.stream=true -Dproto.hold=5" exec ./clickledger prime
fi
sender=${SENDER:---routing --request-size 100 --buffer 56 native=4000 verdicts=600 beat=20 linger=10 table=70}
declare -A switches=([today]= [twin]=twin=true [A]=once=blocks [A0]="once=blocks hole=0" [B]=once=pages [B0]="once=pages hole=0" [Z]=squeeze=true
  [A+]="once=blocks derive=true")
for design in $2; do
  # shellcheck disable=SC2086
  "$run" "$design" "$1" $sender reuse=true stream=true hold=5 buffers=2 sums=3 ${switches[$design]} "${@:3}" 2>&1 | cut -c1-330
done

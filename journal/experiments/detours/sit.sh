#!/usr/bin/env bash
# Each call makes the next of six runs. Needs 32 cores, and trace.patch on ffdf0783. See ../../decisions/a-detour-is-no-overload.md.
here=journal/experiments/detours out=${TMPDIR:-/tmp}/sit; mkdir -p $out; n=$(($(cat $out/n 2>/dev/null) + 1)); echo $n >$out/n
shm=${SHM:-/dev/shm}
zoned() { # NAME SWITCH FIRST_CORE NODE_CORES OPTIONS
  local name=$1 switch=$2 c=$3 k=$4; shift 4; export TRACE=$out/$n-$c; mkdir -p $TRACE $shm/$n-$c
  env $switch=1 timeout 110 unshare -rn ./clickledger bench --zones 2,2,1 --tcp cubic --tmp $shm/$n-$c --check 50 --set memory.heap=2g --set memory.ids=512m \
    --cores $c-$((c + k - 1)) --generator-cores $((c + k))-$((c + 15)) "$@" >$TRACE/out 2>$TRACE/err
  rm -rf $shm/$n-$c
  echo "$name $switch" $(tail -1 $TRACE/out | python3 -c '
import json, sys
r = json.load(sys.stdin)
print(*(r[k] for k in "confirmed_per_second exact refused_per_second longest_gap_ms server_cores generator_cores".split()), [(int(z["p50_ms"]), z["longest_gap_ms"]) for z in r["zones"]])' 2>/dev/null || tail -n2 $TRACE/err | cut -c1-200)
}
fault() { zoned $1 $2 $3 12 --tls --round-trip 10,60,70 --rate 250000 --warm-up 38s --duration 24s --fault-at 3s --fault-for 21s --$1 $4
  keys="stored:k refused:n over:m take:x link:x move:n warm:x verify:x deliver:x show:x interval:x stood:x"
  $here/table.py $TRACE -1 9 1 $keys; $here/table.py $TRACE 9 18 3 $keys | tail -n +2; }
top() { zoned top$1 $2 $3 10 --divide-cores --routing --round-trip $1 --rate 1600000 --history 0 --warm-up 38s --duration 16s --buffer 100
  $here/table.py $TRACE -20 0 4 stored:k refused:n over:m quick:m take:m link:x move:n leadL:m commit:m rows:m; }
flood() { # SWITCH FIRST_CORE NODE_CORES SENDER_CORES RATE
  export TRACE=$out/$n-$2; mkdir -p $TRACE; echo flood $1 $3
  env $1=1 timeout 110 journal/experiments/fair-tokens/flood.sh $shm/$n-$2 $((${PORT:-11000} + 10 * $2)) $2-$(($2 + $3 - 1)) $(($2 + $3))-$(($2 + $3 + $4 - 1)) $5 2>&1 | sed 's/ the flood, clicks.*p50/ p50/; s/accepted=[0-9]*//' | cut -c1-90
  $here/table.py $TRACE -26 -2 6 stored:k refused:n over:m own:m take:m modest:m modest:x leadS:m leadS:x commit:m rows:m link:x | tail -n +$((1 + ($2 % 16 > 0))); }
case $n in
  1) fault cut OLD 0 a-b >$out/0 & fault cut NEW 16 a-b >$out/1 ;;
  2) fault cut APART 0 a-b >$out/0 & fault loss APART 16 a-b=1 >$out/1 ;;
  3) fault loss OLD 0 a-b=1 >$out/0 & fault loss NEW 16 a-b=1 >$out/1 ;;
  4) top 0 NEW 0 >$out/0 & top 10,60,70 OLD 16 >$out/1 ;;
  5) top 10,60,70 NEW 0 >$out/0 & flood NEW 16 9 7 5000000 >$out/1 ;;
  6) flood OLD 0 4 4 2000000 >$out/0 & flood NEW 8 4 4 2000000 >$out/1 & flood SHORT 16 4 4 2000000 >$out/2 ;;
esac
wait; cat $out/[0-3]; rm $out/[0-3]

#!/bin/bash
# aged.sh FOLDER PORT: from a checkout's root, gives one real shard enough voids for an index, and repeats old ones before and after a kill and damage.
D=$1; NOW=$(date +%s000); F=$D/node-1/data/click-0/files
up() { ./clickledger local up --dir $D "$@" >/dev/null; }
send() { java -Dtoken=$(cat $D/admin.token) -Dports=$PORT -Dtime=$NOW -Dspan=600000 "${@:2}" journal/experiments/voids/Send.java $1 | tail -1; }
repeats() { echo -n "$1: "; send voids -Dcount=200000 -Dof=18000000 -Dshuffled=true; }
PORT=$2; up --port $PORT --nodes 1 --set shards=1 --set memory.heap=3g
for part in 0 1 2 3 4 5; do send clicks -Dcount=3000000 -Dskip=$((part * 3000000)) >/dev/null; send voids -Dcount=3000000 -Dskip=$((part * 3000000)); done
for _ in $(seq 60); do [ $(ls $F | grep -c histories-index) -ge 16 ] && break; sleep 2; done
ls -s $F | grep histories | xargs; repeats indexed
kill -9 $(cut -d' ' -f1 $D/node-1/pid); sleep 1
files=($F/histories-index*); rm ${files[0]}; truncate -s 5000 ${files[1]}; cp ${files[3]} ${files[2]}; dd if=/dev/zero of=${files[4]} bs=1k seek=9 count=999 conv=notrunc status=none
up; repeats damaged; repeats again; send total; grep -h WARN $D/node-1/*.log
kill -9 $(cut -d' ' -f1 $D/node-1/pid); rm -rf $D

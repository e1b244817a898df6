#!/usr/bin/env bash
# Fills one cluster with 0.4.1, and has a copy of it upgraded. The two then meet the same faults side by side, each on 16 of 32 cores
# and in a network namespace of its own.   compare.sh prepare|round OLD_CHECKOUT NEW_CHECKOUT SCRATCH
set -uo pipefail
old=$2/clickledger new=$3/clickledger scratch=$4 faults=$(dirname "$(readlink -f "$0")")/faults.py

apart() { CORES=$1 unshare -n sh -c 'ip link set lo up && exec "$@"' - python3 "$faults" "${@:2}"; }

if [[ $1 == prepare ]]; then
  mkdir -p "$scratch" && unshare -n true || exit
  "$old" -V || exit
  "$old" prime --port 15100 --duration 10s &
  "$new" prime --port 15200 --duration 10s &
  CORES=${FILL_CORES:-0-7 8-15 16-23 24-31} python3 "$faults" fill "$old" "$scratch/old" 15000 "${IDS:-500000000}" "${RATE:-2200000}" >"$scratch/fill.txt" 2>&1
  wait
  # Only a replica's files are never changed, and may be shared.
  cp -al "$scratch/old" "$scratch/new"
  find "$scratch/new" -type f ! -path '*/files/*' -exec sh -c 'for f; do cp -p "$f" "$f.own" && mv "$f.own" "$f"; done' - {} +
  du -sh "$scratch" >>"$scratch/fill.txt"
  apart "${NEW_CORES:-16-19 20-23 24-27 28-31}" run "$new" "$scratch/new" 0 finish >>"$scratch/fill.txt" 2>&1
  cat "$scratch/fill.txt"
else
  SECONDS_LEADER=25 SECONDS_ROLL=50 SECONDS_ALL=30 apart "${OLD_CORES:-0-3 4-7 8-11 12-15}" run "$old" "$scratch/old" "${RATE:-100000}" leader roll all >"$scratch/old.txt" 2>&1 &
  SECONDS_LEADER=25 SECONDS_ROLL=35 SECONDS_ALL=20 apart "${NEW_CORES:-16-19 20-23 24-27 28-31}" run "$new" "$scratch/new" "${RATE:-100000}" leader roll "${PAUSE:-45}" all >"$scratch/new.txt" 2>&1
  wait
fi

#!/usr/bin/env bash
# Times commands and routes on a one-node cluster that has sealed 2027-01-04, as day.sh leaves one with DAYS=2.
# Usage: jobs.sh LAUNCHER CLUSTER_FOLDER PORT SCRATCH_FOLDER [PATTERN]
# Each line has the job, the elapsed seconds, the command's CPU seconds, the node's, and the bytes printed.
set -uo pipefail
launcher=$1 cluster=$2 port=$3 out=$4 wanted=${5:-.}
day=2027-01-04
range="from=${day}T00:00:00Z&to=2027-01-05T00:00:00Z"
times=(--from "${day}T00:00:00Z" --to 2027-01-05T00:00:00Z)
read -r pid _ <"$cluster/node-1/pid"
mkdir -p "$out"
TIMEFORMAT='%R %U %S'
ticks() { awk '{print $14 + $15}' "/proc/$pid/stat"; }
job() {
  local name=$1 before spent
  shift
  [[ $name =~ $wanted ]] || return 0
  before=$(ticks)
  spent=$({ time "$@" >"$out/printed" 2>"$out/said" || echo -n "FAILED $(tail -n 1 "$out/said" | cut -c1-100) "; } 2>&1)
  awk -v name="$name" -v node=$(($(ticks) - before)) -v bytes="$(wc -c <"$out/printed")" \
    '{printf "%s: %.2f %.1f %.1f %d %s\n", name, $(NF-2), $(NF-1) + $NF, node / 100, bytes, (NF > 3 ? $0 : "")}' <<<"$spent"
}
run() { "$launcher" "$@" --dir "$cluster"; }
get() { curl -fsS -H "Authorization: Bearer $(cat "$cluster/admin.token")" "127.0.0.1:$port/v1/$1"; }

# The ad with the most clicks, and its advertiser.
IFS=, read -r big ad _ < <(run spend $day | awk -F, 'NR > 1 && $3 > most {most = $3; row = $0} END {print row}')
job start run token list
job ledger-only run export --ledger-only --period $day --out "$out/ledger"
rm -rf "$out/ledger"
job export run export --period $day --out "$out/export"
job verify "$launcher" verify "$out/export" --scratch "$out"
job verify-on-4 taskset -c "${FOUR_CORES:-0-3}" "$launcher" verify "$out/export" --scratch "$out"
rm -rf "$out/export"
job warehouse run export --clicks --period $day --out "$out/clicks"
rm -rf "$out/clicks"
job feed run feed "$out/feed" --since "${day}T00:00:00Z"
rm -f "$out"/feed*
job clicks run clicks $big $ad "${times[@]}"
job clicks-rare run clicks 1300000 300000 "${times[@]}"

job other-status run status
job other-periods run periods
job other-counts run counts $big --day $day --by-ad
job other-spend run spend $day
job other-sources run sources $day
job other-invoices run invoice export $day
job other-lines run invoice export $day --lines
job other-explain run explain invoice $day $big
job other-show run invoice show $day $big
job other-print run invoice print $day $big --to "$out/invoice.html"
job other-changes run invoice changes 2027-01-03 $big
job other-open run export --open --out "$out/open"
rm -rf "$out/open"
job other-backup run backup --out "$out/backup"
job other-backup-again run backup --out "$out/backup"
job other-restore "$launcher" restore --from "$out/backup" --dir "$out/restored" --nodes 1 --port $((port + 200))
"$launcher" local down --dir "$out/restored" >/dev/null 2>&1
rm -rf "$out/backup" "$out/restored"
for path in "advertisers/$big/"{counts,ads,ledger,counts.csv,ads.csv,ads/$ad/counts,ads/$ad/clicks}"?$range" \
  "advertisers/$big/"{invoices,statements/2027-01,periods/2027-01-03/changes} \
  "periods/$day"{,/invoices,/invoices/$big,/invoices/$big/print,/invoices/$big/lines/$ad/$day,/journal.csv,/conflicts,/unmatched} \
  periods/2027-01-05/running months/2027-01/statements.csv feed "spend?day=$day" archive health; do
  job "route-${path%\?*}" get "$path"
done

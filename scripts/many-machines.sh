#!/usr/bin/env bash
# Runs loads on a network with a Linux machine for each validator, and shows where their time went. See docs/testing.md.
# Every machine runs the same command but for its INDEX, and none needs a way into another.
#
#   scripts/many-machines.sh HOSTS INDEX WORK OUT START STEP...
#   scripts/many-machines.sh hosts.txt 17 /data /results 1800000000 up calm hot audit
#   scripts/many-machines.sh report FOLDER      # with every machine's OUT gathered below it
#
# HOSTS has a line "REGION HOST" for each validator, and "REGION HOST load" for each machine that loads that region's.
# INDEX is this machine's line, from 0. WORK gets its home, and OUT a few hundred KB of results.
# START is a time in Unix seconds, from which all machines work out the same timetable. With `up` it must have come.
# The network outlives a command, so later ones can play more steps, each from a START of its own.
#
#   up      lays the network out and starts it. The timetable gives that UP seconds (120)
#   ROW     a load from the table below. ROW=RATE changes its rate, or the list of rates of a climb
#   NAME:SECONDS:FLAGS[:VICTIMS:DOWN]   a row of your own, with flags of `harbor-lab load`
#   audit   holds the ledgers to all that this machine has sent. It takes as long as it needs, so no row may follow
#   down    stops the validator at once, so give it a command of its own, after the audits
#
# Each row begins GAP seconds (30) after START or the step before. 20 s into it, the validators numbered in VICTIMS are killed for DOWN seconds.
# PROGRAMS is the folder of the release to run, and LAB the harbor-lab that measures. LAYOUT has the flags of
# `harbor-lab layout`. The validators numbered in PROFILE save a profile of Quill's node in each row.
# shellcheck disable=SC2086 # Lists of flags are meant to split.
set -euo pipefail

declare -A rows=(
  [hot]="188:--ledger quill --rate 150000"
  [wide]="65:--rate 10000"
  [calm]="50:--rate 2000"
  [kill]="65:--rate 10000:0:0"
  [climb-one]="12:--ledger quill --climb 40000,70000,100000,125000,150000,180000,220000"
  [climb-all]="12:--climb 2000,4000,6000,8000,10000,13000"
  [even]="65:--ledger quill --uniform --new-payees 10% --rate 100000"
  [even-faults]="80:--ledger quill --uniform --new-payees 10% --rate 100000:1 2 3 4 5 6 7:20"
  [payee]="65:--ledger quill --one-payee 33.33% --rate 150000"
  [calls]="65:--ledger quill --single-calls --rate 20000"
)
own=$(dirname "$0")/../bin
programs=${PROGRAMS:-$own} lab=${LAB:-$own/harbor-lab} layout=${LAYOUT:---consumers 12 --accounts 1000000 --delegations 1000000 --stake uneven}

if [ "${1:-}" = report ]; then
  files() { find "$folder" -name "$1" | sort; }
  folder=$2 && mapfile -t records < <(files host.traces && files host.usage)
  for row in $(files '*.summary' | sed 's|.*/||' | sort -u); do
    mapfile -t shares < <(files "$row")
    printf '== %s\n\n' "${row%.summary}"
    "$lab" report --from 5s "${@:3}" "${shares[@]}" "${records[@]}" || true
    echo
  done
  files audit.txt | while read -r audit; do echo "$audit: $(tail -n 1 "$audit")"; done
  files failures.txt | while read -r failures; do sed "s|^|$failures: |" "$failures"; done
  exit
fi

[ $# -ge 6 ] || { sed -n '2,/^# `harbor-lab layout/s/^# \?//p' "$0" >&2 && exit 2; }
list=$(sed 's/#.*//; s/\r//' "$1" | awk 'NF > 1') index=$2 work=$3 out=$4 at=$5
read -r region _ role < <(sed -n "$((index + 1))p" <<<"$list") || { echo "HOSTS has no line $index" >&2 && exit 2; }
export HARBOR_HOME=$work/net
mkdir -p "$work" "$out"

# Stake falls with a validator's number, so the regions take turns. With 60, 50 and 40 machines they get 45%, 32% and 23% of it.
seats=$(awk -v turns=012010210201012 '$3 != "load" {
    if (!($1 in number)) number[$1] = regions++
    r = number[$1]; seat[r, count[r]++] = NR - 1 " " $1 " " $2; all++
  } END {
    for (i = 0; i < all; i++) {
      for (r = substr(turns, i % 15 + 1, 1) % regions; taken[r] + 0 == count[r];) r = (r + 1) % regions
      print seat[r, taken[r]++]
    }
  }' <<<"$list")
number=$(awk -v own="$index" '$1 == own { print NR - 1 }' <<<"$seats")
near=$(awk -v region="$region" '$2 == region { print $3 }' <<<"$seats" | sort -u | paste -sd,)
shares=$(awk '$3 == "load"' <<<"$list" | wc -l)
share=$(head -n "$index" <<<"$list" | awk '$3 == "load"' | wc -l)

fail() { echo "$*" | tee -a "$out/failures.txt" >&2 && failed=1; }
sleep_until() { sleep "$(($1 > $(date +%s) ? $1 - $(date +%s) : 0))"; }
is_among() { [[ -n $number && " $* " == *" $number "* ]]; }
keep_log() { [ "$role" = load ] || tail -c 32768 "$work/validator.log" >"$out/validator.log"; }

up() {
  "$programs/harbor-lab" layout --hosts "$(cut -d' ' -f3 <<<"$seats" | paste -sd,)" ${number:+--index $number} \
    --seed "$at" --genesis "$at" --base-port "${BASE_PORT:-7000}" $layout >/dev/null
  at=$((at + ${UP:-120}))
  if [ "$role" != load ]; then
    # The recorder first times this machine, while nothing else runs.
    nohup "$lab" record --out "$out/host" --region "$region" >"$out/record.log" 2>&1 </dev/null &
    echo $! >"$work/recorder.pid" && sleep 1
    nohup "$programs/harbor" validator run --home "$HARBOR_HOME/devnet/v$number" >"$work/validator.log" 2>&1 </dev/null &
    echo $! >"$work/validator.pid"
  fi
  until "$lab" load --entry "$near" --ledger quill --rate 1 --duration 1s --json 2>/dev/null | grep -qE '"saved": ?1'; do
    [ "$(date +%s)" -lt "$at" ] || { fail "the network was not up in time" && break; }
    sleep 2
  done
}

play() {
  local name seconds flags victims down steps=1 start=$((at + ${GAP:-30})) spec=$1
  name=${1%%[=:]*}
  if [[ $1 != *:* ]]; then
    spec=$name:${rows[$name]:?is no row}
    [[ $1 != *=* ]] || spec=$(sed -E "s/(--rate|--climb) [0-9,]+/\\1 ${1#*=}/" <<<"$spec")
  fi
  IFS=: read -r _ seconds flags victims down <<<"$spec"
  [[ ! $flags =~ --climb\ ([0-9,]+) ]] || steps=$(tr , '\n' <<<"${BASH_REMATCH[1]}" | wc -l)
  at=$((start + seconds * steps)) name=$start-$name
  if [ "$role" = load ]; then
    # A load that is still draining must not make the next one late.
    "$lab" load --ramp 3s --duration "${seconds}s" --drain $((${GAP:-30} / 3))s $flags --seed "$start" --start "$start" --share "$share" --shares "$shares" \
      --entry "$near" --summary "$out/$name.summary" --history "$work/$name.history" >"$out/$name.txt" 2>&1 || fail "$name: $(tail -n 1 "$out/$name.txt")"
    return
  fi
  if is_among ${PROFILE:-0 75}; then
    sleep_until $((start + 6))
    "$lab" profile cpu --ledger quill --duration 10s --out "$out/$name" >/dev/null || fail "$name: no profile"
  fi
  if is_among $victims; then
    { "$lab" fault kill --at $((start + 20)) && "$lab" fault restart --at $((start + 20 + down)); } >/dev/null || fail "$name: the fault failed"
  fi
  # The recorder's files are a few seconds behind.
  sleep_until $((at + 8))
}

audit() {
  [ "$role" = load ] || return 0
  # One node of each other region lets it compare them, and few blocks cross an ocean.
  local far histories=()
  far=$(awk -v region="$region" '$2 != region && !seen[$2]++ { print $3 }' <<<"$seats" | paste -sd,)
  for history in "$work"/*.history; do histories+=(--history "$history"); done
  TMPDIR=$work "$lab" audit --entry "$near${far:+,$far}" "${histories[@]}" >"$out/audit.txt" 2>&1 || fail "the audit failed"
  tail -n 1 "$out/audit.txt"
}

down() {
  [ "$role" != load ] || return 0
  for process in recorder validator; do
    pid=$(cat "$work/$process.pid")
    if grep -qs harbor "/proc/$pid/cmdline"; then kill "$pid" && timeout 60 tail --pid "$pid" -s 0.2 -f /dev/null; fi
  done
}

failed=0
trap keep_log EXIT
for step in "${@:6}"; do
  case $step in
  up | audit | down) $step ;;
  *) play "$step" ;;
  esac
done
exit $failed

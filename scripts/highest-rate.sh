#!/usr/bin/env bash
# Finds the highest rate that validators on this machine save within a p99 of 1.5 s, and audits the run.
# It needs Linux, taskset and jq. The last line has the figure.
#
#   scripts/highest-rate.sh PROGRAMS VALIDATOR_CORES LOAD_CORES LEDGERS RATES [FLAG OF harbor-lab load...]
#   scripts/highest-rate.sh bin 0-15 16-19 1 80000:200000:20000
#   scripts/highest-rate.sh ../harbor-0.5.0/bin "0-3 4-7 8-11 12-15" 16-19 13 65000,91000,117000
#
# PROGRAMS is the folder of the release to time. The load and the audit are always those of LAB, which is this
# checkout's bin/harbor-lab. Four validators share one list of cores, or there is one validator for each list.
# LEDGERS is 1 for one consumer, or else counts the provider too. RATES are of all ledgers together, as a list or
# as FIRST:LAST:STEP. Each lasts STEP seconds (8), of which the first RAMP (2) lead up to it. Half of the first comes before them, to warm up.
#
# ACCOUNTS is 1000000, and LAYOUT has more flags for `harbor-lab layout`. Homes go under TMPDIR. AUDIT=0 skips the audit.
# MODULE is a file from `harbor app build internal/sandbox/testdata/items`. The one ledger is then that of items, moved to it.
# KEEP names a folder for the logs, the files for `harbor-lab report`, and highest.txt, which shows where the time went at the highest rate.
# PROFILE is a rate at which v0's nodes save a profile there.
# shellcheck disable=SC2086 # LAYOUT is meant to split.
set -euo pipefail
[ $# -ge 5 ] || { sed -n '2,/^# PROFILE/s/^# \?//p' "$0" >&2 && exit 2; }
programs=$1 load_cores=$3 ledgers=$4 step=${STEP:-8} ramp=${RAMP:-2} lab_program=${LAB:-$(dirname "$0")/../bin/harbor-lab}
read -ra cores <<<"$2"
[ ${#cores[@]} -gt 1 ] || cores=("$2" "$2" "$2" "$2")
IFS=: read -r first last stride <<<"$5"
[ -z "$last" ] || first=$(seq -s, "$first" "$stride" "$last")
rates=$(jq -rn "[$first] | [.[0] / 2] + . | map(. / $ledgers) | join(\",\")")
chosen=() consumers=$((ledgers - 1))
[ "$ledgers" -gt 1 ] || chosen=(--ledger quill) consumers=1
[ -z "${MODULE:-}" ] || chosen=(--ledger tessel) consumers=2

work=$(mktemp -d "${TMPDIR:-/tmp}/harbor-rate.XXXXXX") started=()
out=${KEEP:-$work} && mkdir -p "$out"
trap 'kill "${started[@]}" 2>/dev/null || true; wait; rm -rf "$work"' EXIT
trap 'exit 130' INT TERM HUP
export HARBOR_HOME=$work/home
lab() { taskset -c "$load_cores" "$lab_program" "$@"; }
all_cores=$(IFS=, && echo "${cores[*]},$load_cores")

taskset -c "$all_cores" "$programs/harbor-lab" layout --hosts "$(printf '127.0.0.1\n%.0s' "${cores[@]}" | paste -sd,)" \
  --index "$(seq -s, 0 $((${#cores[@]} - 1)))" --seed $RANDOM --genesis "$(date +%s)" \
  --consumers $consumers --accounts "${ACCOUNTS:-1000000}" ${LAYOUT:-} >/dev/null
for i in "${!cores[@]}"; do
  taskset -c "${cores[i]}" "$programs/harbor" validator run --home "$HARBOR_HOME/devnet/v$i" >"$out/v$i.log" 2>&1 &
  started+=($!)
done
lab load "${chosen[@]}" --rate 20 --duration 1s >"$work/first" 2>&1 || { cat "$work/first" "$out/v0.log" >&2 && exit 1; }
if [ -n "${MODULE:-}" ]; then
  "$programs/harbor" consumer upgrade tessel --module "$MODULE" --from v0 >/dev/null
  # The command fails for a vote that is no longer needed.
  for i in "${!cores[@]}"; do "$programs/harbor" consumer upgrade tessel --proposal 1 --from "v$i" >/dev/null 2>&1 || true; done
  # Every node compiles it.
  sleep 10
fi
taskset -c "$load_cores" "$lab_program" record --out "$out/host" &
recorder=$! && started+=($!)

# The load says when it begins, which is once it has derived its keys.
profile_once_due() {
  local number line
  number=$(jq -n "[$rates] | map(. * $ledgers | round) | rindex(${PROFILE:-0}) // empty")
  while read -r line; do
    if [[ $line != loading* ]]; then
      echo "$line" >&2
    elif [ -n "$number" ]; then
      sleep $((number * step + ramp + 1))
      lab profile cpu --validator v0 "${chosen[@]}" --duration $((step - ramp - 1))s --out "$out" >/dev/null
    fi
  done
}
{ lab load "${chosen[@]}" --climb "$rates" --duration "${step}s" --ramp "${ramp}s" --drain 15s \
  --history "$work/history" --summary "$out/load.summary" --json "${@:6}" >"$out/load.json"; } 2>&1 | profile_once_due
kill $recorder && wait $recorder

report_from() { lab report --from "$1" --to $(($(date -d "$1" +%s) + step - ramp)) "${@:2}" "$out"/{load.summary,host.traces,host.usage}; }
cost_of() {
  report_from "$1" --json | jq -r '.time.machines.gauges | map({(.name): .}) | add | def two: . * 100 | round / 100;
    "\(.["µs a transaction"].median // 0 | two) µs a transaction, \(.["cores idle"].median | two) cores idle and \(.MiB.most) MiB a validator"'
}
jq -r '.climb.steps[] | "\(.from) \(.rate) p50 \(.p50_ms) ms, p99 \(.p99_ms) ms, \(.unsaved) unsaved"' "$out/load.json" |
  while read -r from rate waits; do echo "$rate tx/s: ${waits//9007199254740991/endless}; $(cost_of "$from")"; done
jq -r '"the load used \(.generator_us_per_tx // "?") µs a transaction, and fell up to \([.ledgers[].latest_send_ms] | max) ms behind its plan; " +
  "refusals: \([.ledgers[].refusals | to_entries[]] | group_by(.key) | map("\(map(.value) | add) \(.[0].key)"))"' "$out/load.json"
grep -hE 'ERROR|panic|fatal' "$out"/v*.log | head -n 5 || true
if [ "${AUDIT:-1}" != 0 ]; then
  SECONDS=0
  verdict=$(taskset -c "$all_cores" "$lab_program" audit --history "$work/history" | tail -n 1)
  echo "audit, in $SECONDS s: $verdict"
fi
read -r from rate p99 < <(jq -r '.climb.highest | "\(.from) \(.rate // 0) \(.p99_ms)"' "$out/load.json")
[ "$rate" = 0 ] || report_from "$from" >"$out/highest.txt"
[ "$rate" = 0 ] || echo -n "p99 $p99 ms, $(cost_of "$from"); "
echo "highest rate: $rate tx/s"

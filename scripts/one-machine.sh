#!/bin/sh
# Measures 150 validators on this machine, which should be a quiet one with 32 cores and 128 GiB.
# It needs Linux, jq and `make build`. Further arguments go to `harbor devnet up`.
#
#   scripts/one-machine.sh busy [--accounts 1000000]   one consumer at 2,000 tx/s
#   scripts/one-machine.sh full                        13 ledgers at 50 tx/s each: 1,950 nodes
#   scripts/one-machine.sh restarts                    the same at 30 tx/s, while 30 validators and then the provider restart
#
# BIN names another folder of programs, to compare two builds.
set -eu

mode=${1:-} warm=9 window=30
case "$mode" in
busy) network="--consumers 1 --stake uneven" traffic="--ledger quill --rate 2000" watched="" ;;
# Reading every node's metrics would itself load a machine that is this full.
full) network="--consumers 12" traffic="--rate 50" watched=$(seq -f '--validator=v%g' 7 15 149) ;;
restarts) network="--consumers 12" traffic="--rate 30" window=70 ;;
*) echo "usage: $0 busy|full|restarts [flags of harbor devnet up]" >&2 && exit 2 ;;
esac
shift
# harbor refuses a second --stake, so the caller's takes the place of ours.
case " $* " in *" --stake "* | *" --stake="*) network=${network% --stake uneven} ;; esac

PATH="${BIN:-$(cd "$(dirname "$0")/../bin" && pwd)}:$PATH"
run=$(mktemp -d "${TMPDIR:-/tmp}/harbor-one-machine.XXXXXX")
export HARBOR_HOME="$run/home"

clean_up() {
  harbor devnet down >/dev/null 2>&1 || true
  rm -rf "$run"
}
trap clean_up EXIT
trap 'exit 130' INT TERM HUP

began=$(date +%s)
# shellcheck disable=SC2086 # The flags are meant to split.
harbor devnet up --detach --validators 150 $network "$@" >/dev/null
echo "up in $(($(date +%s) - began)) s"

start=$(($(date +%s) + 5))
if [ "$mode" = restarts ]; then
  some=$(seq -f '--validator=v%g' 120 149)
  # shellcheck disable=SC2086
  (harbor-lab fault kill $some --at $((start + 10)) && harbor-lab fault restart $some --at $((start + 20)) &&
    harbor-lab fault restart --ledger provider --at $((start + 45))) >/dev/null &
else
  # Processes that restart would spoil this measure.
  # shellcheck disable=SC2086
  harbor-lab usage $watched --start $((start + warm)) --duration ${window}s --json >"$run/usage" &
fi
# shellcheck disable=SC2086
harbor-lab load $traffic --start $start --duration $((warm + window))s \
  --history "$run/history" --summary "$run/summary" --json >"$run/whole"
wait $!
harbor-lab report --from ${warm}s --to $((warm + window))s --json "$run/summary" >"$run/window"

# Each figure is that of the ledger that did worst by it.
jq -r '"seed \(.seed), sent \([.ledgers[].sent] | add), saved \([.ledgers[].saved] | add)"' "$run/whole"
jq -r '.ledgers | "p50 \(map(.p50_ms) | max) ms, p99 \(map(.p99_ms) | max) ms, " +
  "\(map(.blocks_per_second) | min * 100 | round / 100) blocks/s, longest gap \(map(.longest_gap_ms) | max) ms"' "$run/window"
[ "$mode" = restarts ] || jq -r 'def cost: "\(.cores * 10000 | round / 10) ms/s and \(.memory_bytes / 1e6 | round) MB";
  .ledgers | "a provider node \(map(select(.name == "provider"))[0] | cost), " +
  "a consumer node \(map(select(.name != "provider" and .name != "(supervisor)")) | max_by(.cores) | cost), " +
  "a supervisor \(map(select(.name == "(supervisor)"))[0] | cost)"' "$run/usage"

harbor-lab audit --history "$run/history" >"$run/audit"
tail -n 1 "$run/audit"

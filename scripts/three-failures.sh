#!/usr/bin/env bash
# Plays an update storm, a slow consumer and an evidence flood under load, on many hosts. See docs/testing.md.
#
#   scripts/three-failures.sh BIN HOSTS START OUT validator INDEX
#   scripts/three-failures.sh BIN HOSTS START OUT load SHARE SHARES ENTRY
#
# Every host runs it at about the same time, and needs a true clock. HOSTS and ENTRY are lists with commas: the hosts of all
# validators in order, and those that one share of the load uses. START is in Unix seconds, and must leave the network
# time to start. OUT is a new folder. The network lies in $HARBOR_HOME. Each step prints its second and its outcome.
set -uo pipefail
[ $# -ge 6 ] || { sed -n '2,9s/^# \?//p' "$0" >&2 && exit 2; }
PATH=$(cd "$1" && pwd):$PATH hosts=$2 start=$3 out=$4 part=$5 number=$6
: "${HARBOR_HOME:?name a new folder for the network}" "${CONSUMERS:=12}" "${ACCOUNTS:=900000}" "${WITHDRAWALS:=100000}" "${RATE:=2000}" "${BASE_PORT:=26000}"
mkdir "$out" && cd "$out" || exit

# The seconds after START at which things happen.
relays_stop=20 storm=30 relays_return=140
stall=175
relays_stop_again=235 offence=240 flood=260
# The stalled consumer is retired 270 s after it stalls, and paying its withdrawals takes 50 blocks.
end=510

offender=3 slow=tessel failed=0
await() { while [ "$(date +%s)" -lt $((start + $1)) ]; do sleep 0.1; done; }
step() {
  await "$1" && shift
  echo "== second $(($(date +%s) - start)): $*"
  "$@" || { failed=1 && echo "FAILED: $*"; }
}

# Consumers halt for the last 10 s of the relays' outage, and only the stalled one is ever late enough to be retired.
lay_out() {
  harbor-lab layout --hosts "$hosts" --seed 7 --genesis $((start - 600)) --stake uneven --base-port "$BASE_PORT" \
    --consumers "$CONSUMERS" --accounts "$ACCOUNTS" --delegations $((ACCOUNTS + WITHDRAWALS)) \
    --set trust_period=110s --set maturity_period=10s --set unbonding_period=120s --set retire_after=150s --set launch_grace=1h "$@"
}

consumers() { harbor consumer list | awk -v slow="$slow" 'NR > 1 && $1 != slow { print $1 }'; }

double_sign() {
  for ledger in $(consumers | head -5); do
    harbor-lab fault double-sign --validator "v$offender" --ledger "$ledger" --out "$ledger.evidence" || return
  done
}

validator() {
  lay_out --index "$number" || return
  harbor validator run --home "$HARBOR_HOME/devnet/v$number" >validator.log 2>&1 &
  echo "The validator is process $!. End it once the load's hosts have finished."
  step $relays_stop harbor-lab fault relay-stop
  step $relays_return harbor-lab fault relay-start
  step $stall harbor-lab fault kill --ledger $slow
  step $relays_stop_again harbor-lab fault relay-stop
  [ "$number" != $offender ] || step $offence double_sign
  step $flood harbor-lab fault relay-start
  [ "$number" != $offender ] || step $flood harbor-lab burst evidence ./*.evidence
  # The audit must read its blocks.
  step $((end - 10)) harbor-lab fault restart --ledger $slow
}

# The first share's host also sends the floods, and shows what became of them.
direct() {
  step $storm harbor-lab burst stake
  step $((relays_return - 3)) harbor status
  step $((relays_return + 5)) harbor status
  step $((stall + 2)) eval "harbor-lab burst withdrawals --size $WITHDRAWALS | tee withdrawals"
  holder=$(awk '{ print substr($NF, 1, length($NF) - 1) }' withdrawals)
  step $stall harbor stake show "$holder"
  step $((flood + 25)) harbor validator show "v$offender"
  step $end harbor consumer show $slow
  step $end harbor stake show "$holder"
  return $failed
}

load() {
  local shares=$1 entry=$2 lasting=(--ledger provider)
  send() {
    harbor-lab load --rate "$RATE" --seed 11 --start "$start" --share "$number" --shares "$shares" --entry "$entry" \
      --duration "$2s" --summary "$1.summary" --history "$1.history" "${@:3}" >"$1.log" 2>&1
  }
  lay_out || return
  await -15
  for ledger in $(consumers); do lasting+=(--ledger "$ledger"); done
  send slow $((stall - 5)) --ledger $slow &
  local jobs=($!)
  send lasting $end "${lasting[@]}" &
  jobs+=($!)
  [ "$number" != 0 ] || { direct & jobs+=($!); }
  for job in "${jobs[@]}"; do wait "$job" || failed=1; done
  step $end harbor-lab audit --entry "$entry" --history slow.history --history lasting.history
}

case $part in
validator) validator ;;
load) load "$7" "$8" ;;
*) false ;;
esac && [ $failed = 0 ]

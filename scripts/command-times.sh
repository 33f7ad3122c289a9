#!/usr/bin/env bash
# Times everyday commands on a devnet of four validators, first under a load and then after it.
# It needs jq and `make build`.
#
#   scripts/command-times.sh bin [ACCOUNTS [RATE [SECONDS [ROWS]]]]
#
# FOLLOWER names a free address for a follower's API.
set -euo pipefail

PATH="$(cd "${1:?name a folder of programs}" && pwd):$PATH"
accounts=${2:-1000000} rate=${3:-2000} seconds=${4:-50} rows=${5:-100000} follower=${FOLLOWER:-127.0.0.1:8080}
run=$(mktemp -d)
export HARBOR_HOME="$run/home"
cd "$run"

clean_up() {
  jobs -p | xargs -r kill 2>/dev/null || true
  harbor devnet down >/dev/null 2>&1 || true
  rm -rf "$run"
}
trap clean_up EXIT

# Prints how long a command took, and leaves its output in the file `out`.
timed() {
  local TIMEFORMAT="%3R s  $1"
  shift
  time "$@" >out 2>errors || { cat errors >&2 && return 1; }
} 2>&1

patiently() { for _ in {1..600}; do "$@" && return; sleep 0.1; done; return 1; }
expect() { [ "$2" = "$3" ] || { echo "$1 is $2, not $3" >&2 && return 1; }; }
balance() { harbor balance --ledger quill "$1" --json | jq .balance; }
can() { harbor help | grep "^  $1 " >/dev/null; }

timed "devnet up" harbor devnet up --detach --accounts "$accounts" --delegations "$accounts"
harbor keys new dave >/dev/null 2>&1
harbor-lab load --ledger quill --rate "$rate" --duration "${seconds}s" --history load.history >load 2>&1 &
load=$!
sleep 5

timed status harbor status
timed balance harbor balance --ledger quill bob
timed pay harbor pay --ledger quill --from alice --to dave --amount 7 --json
timed "tx show" harbor tx show "$(jq -r .id out)" --ledger quill
timed transfer harbor transfer send --ledger quill --to-ledger tessel --from alice --to bob --amount 5 --wait
# Release 0.3.0, to which this can be compared, has no previews or shared accounts.
if can account; then
  timed preview harbor pay --ledger quill --from alice --to dave --amount 7 --dry-run
  timed "account create" harbor account create till --key alice --key bob --threshold 2 --ledger quill --from alice
fi
timed "small launch" harbor consumer launch small --app payments --from alice --fund alice=9 --fund bob=9
timed export harbor consumer export quill --out quill.state
timed "large launch" harbor consumer launch large --app payments --from alice --state quill.state --copy
wait "$load"

timed events harbor events --ledger quill --account dave
harbor node run --ledger quill --index --api "$follower" >follower 2>&1 &
timed "first history" patiently harbor history dave --ledger quill --node "http://$follower" --trust-index
timed history harbor history dave --ledger quill --node "http://$follower"
seq -f 'dave,1,no-%.0f' "$rows" | cat <(echo account,amount,invoice) - >rows.csv
timed batch harbor pay --ledger quill --from carol --batch rows.csv
timed "batch again" harbor pay --ledger quill --from carol --batch rows.csv
expect "dave's balance" "$(balance dave)" $((7 + rows))
timed audit harbor-lab audit --history load.history

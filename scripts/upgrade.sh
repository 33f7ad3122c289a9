#!/usr/bin/env bash
# Rehearses docs/upgrading.md: moves a busy network from the previous release to this one by a planned
# restart, with each feature in use, and checks what old and new clients saw.
#
#   scripts/upgrade.sh OLD_BIN NEW_BIN
#
# Each folder is the bin/ of a checkout in which `make build web` has run. It needs Linux, Go, Node and jq.
# RATE is the load on each of two ledgers. After a failure, or with KEEP=1, the homes and records stay.
set -euo pipefail
set -m # Each background job gets a process group, which finish can end whole.
usage="usage: scripts/upgrade.sh OLD_BIN NEW_BIN"
declare -A bin=([old]=$(realpath "${1:?$usage}") [new]=$(realpath "${2:?$usage}"))
typescript=$(realpath "$(dirname "$0")/upgrade-client.mjs")
work=$(mktemp -d) users=(old-go new-go old-ts new-ts) watched=(quill bazaar) rows=20000
signer_address=127.0.0.1:${SIGNER_PORT:-26900}
export HARBOR_HOME=$work/home
cd "$work"

finish() {
  local status=$?
  for job in $(jobs -p); do kill -- "-$job" 2>/dev/null || true; done
  new devnet down >/dev/null 2>&1 || true
  wait
  if [ $status = 0 ] && [ -z "${KEEP:-}" ]; then rm -rf "$work"; else echo "The homes and records are in $work."; fi
}
trap finish EXIT

step() { printf '\n== %d s: %s\n' $SECONDS "$*"; }
fail() { echo "FAILED: $*" >&2 && exit 1; }
old() { "${bin[old]}/harbor" "$@"; }
new() { "${bin[new]}/harbor" "$@"; }
lab() { "${bin[$1]}/harbor-lab" "${@:2}"; }
# shows CONDITION COMMAND... tests the command's JSON with jq.
shows() { "${@:2}" --json | jq -e "$1" >/dev/null; }
expect() { shows "$@" || fail "$*"; }
await() {
  local deadline=$((SECONDS + 300))
  until "$@" >/dev/null 2>&1; do
    [ $SECONDS -lt $deadline ] || fail "it never happened: $*"
    sleep 0.2
  done
}
# vote COUNT COMMAND... has the first COUNT validators run the command.
vote() { for ((v = 0; v < $1; v++)); do "${@:2}" --from "v$v"; done; }

build_programs() {
  step "Build the old release's example application with each release"
  for release in old new; do
    cp -r --no-preserve=mode "${bin[old]}/../examples/auction" "source-$release"
    (cd "source-$release" && go mod edit -replace "harbor=$(dirname "${bin[$release]}")" && go mod tidy && go build -o "../auction-$release" .)
  done
  old app build -o auction.wasm source-old
}

start_network() {
  step "Start a network of the old release, with a builder's ledger and a retired one"
  ln -s "${bin[old]}/harbor" harbor
  ln -s auction-old auction
  "$work/harbor" devnet up --detach --validators 5 --accounts 2000 --delegations 500 \
    --set maturity_period=5s --set trust_period=15s --set unbonding_period=2h
  for v in v0 v1 v2 v3 v4; do
    printf "\n[programs]\nauction = '%s'\n" "$work/auction" >>"home/devnet/$v/validator.toml"
    old validator restart $v --ledger tessel
  done
  ./auction-old consumer launch bazaar --app auction --from alice --fund alice=1000000 --fund bob=1000
  old tx call open '{"lot": "vase", "lasts": "2h"}' --ledger bazaar --from alice
  old tx call bid '{"lot": "vase", "amount": 40}' --ledger bazaar --from bob
  old pay --ledger tessel --from alice --to bob --amount 5 --json >retired.receipt
  vote 4 old consumer retire tessel
  await shows .final old consumer export tessel --out tessel-old.state
  vote 4 old settings vote trust_period=1h # It was short since a retirement waits for it.
  old keys new shop
  old keys new traveller
  shop=$(old balance shop --ledger quill --json | jq -r .account)
}

# keep_paying USER LEDGER pays the shop until the file "enough" exists. Each payment's memo names its record.
keep_paying() {
  local release=${1%-*} count=0 memo
  until [ -e enough ]; do
    memo=$2-$1-$((count += 1))
    case $1 in
    *-go) $release pay --home "$1" --ledger "$2" --from alice --to "$shop" --amount 1 --memo "$memo" --json ;;
    *-ts) node "$typescript" "${bin[$release]}/.." "$1" pay "$2" "$shop" "$memo" ;;
    esac >"paid/$memo" 2>>"$1/errors" || echo "$memo" >>unpaid
    sleep 1
  done
}

follow() {
  case $1 in
  *-go) exec "${bin[${1%-*}]}/harbor" events --home "$1" --ledger "$2" --account "$shop" --after 0:0 --follow --json ;;
  *-ts) exec node "$typescript" "${bin[${1%-*}]}/.." "$1" follow "$2" "$shop" ;;
  esac >"$1/$2.events" 2>>"$1/errors"
}

start_clients() {
  step "Start payers and readers of both releases, in Go and TypeScript"
  mkdir paid
  for user in "${users[@]}"; do
    mkdir "$user" && cp -r home/keys home/profile.json "$user"
    for ledger in "${watched[@]}"; do
      follow "$user" "$ledger" &
      keep_paying "$user" "$ledger" &
      senders+=($!)
    done
  done
  keep_loading &
  senders+=($!)
}

keep_loading() {
  local count=0
  until [ -e enough ]; do
    lab old load --ledger quill --ledger provider --rate "${RATE:-100}" --transfers 5% --duration 45s --history "load-$((count += 1)).history" >>load.log 2>&1
  done
}

leave_work_unfinished() {
  step "Kill a batch part way, and start a withdrawal"
  { echo account,amount && seq -f 'traveller,%.0f' $rows; } >payouts.csv
  "${bin[old]}/harbor" pay --ledger quill --from carol --batch payouts.csv >batch.log 2>&1 &
  await shows '.balance > 0' old balance traveller --ledger quill
  kill -KILL $!
  old stake undelegate --from v1 --validator v1 --amount 100
}

pids() { old devnet nodes --json | jq -c '[.nodes[].pid]'; }

install_programs() {
  step "Install the new programs, onto which a plain restart must refuse to go"
  local before refusal
  before=$(pids)
  # A supervisor follows these links only when it is restarted, so the validators can share them.
  ln -sfn "${bin[new]}/harbor" harbor
  ln -sfn auction-new auction
  for release in old new; do
    ! refusal=$($release validator restart v1 2>&1) || fail "the $release command made a plain restart"
    [[ $refusal == *"validator restart --at"* ]] || fail "$refusal"
  done
  [ "$(pids)" = "$before" ] || fail "a refused restart stopped a node"
}

# The ban of v4 leaves four validators, of which v3 misses the time.
restart_together() {
  step "Restart all but v3 at one time, during a penalty and two transfers"
  local at
  at=$(($(date +%s) + 30))
  for v in v0 v1 v2 v4; do new validator restart $v --at "$(date -u -d "@$at" +%FT%TZ)" >/dev/null; done
  lab old fault relay-stop --ledger brightwater
  old transfer send --ledger brightwater --to-ledger provider --from alice --to traveller --amount 11
  old transfer send --ledger provider --to-ledger brightwater --from alice --to traveller --amount 13
  await has_come $((at - 4))
  lab old fault double-sign --validator v4 --ledger quill
  await has_come $((at + 1))
  for ledger in provider quill bazaar brightwater fair usd; do await has_block_after $((at + 1)) $ledger; done
  pause=$(($(date +%s) - at))
  echo "Every ledger had made a block $pause s after the planned time."
}

has_come() { [ "$(date +%s)" -ge "$1" ]; }
has_block_after() { shows ".ledgers[] | select(.name == \"$2\") | (.time | sub(\"\\\\.[0-9]*\"; \"\") | fromdate) > $1" new status; }

come_late() {
  step "Restart the signer, and then v3 once the ledgers are on the new rules"
  kill "$signer_job" && wait "$signer_job" || true
  run_signer new
  await shows "all(.ledgers[] | select(.state == \"running\"); .rules == $(new version --json | jq .rules))" new status
  new validator restart v3 --at now
  for v in v0 v1 v2 v3; do new validator status $v --wait 2m; done
}

finish_old_work() {
  step "Finish what the old release began"
  await shows '.penalties | length == 1 and (.[0] | .settled and .burned == .amount and .amount == (.stake / 20 | floor))' new validator show v4
  await shows '.balance == 11' new balance traveller --ledger provider --asset brightwater
  await shows '.balance == 13' new balance traveller --ledger brightwater --asset provider
  expect ".paid == $rows and .paid_before < $rows" new pay --ledger quill --from carol --batch payouts.csv
  expect ".balance == $((rows * (rows + 1) / 2))" new balance traveller --ledger quill
  await shows .final new consumer export tessel --out tessel-new.state
  new consumer show tessel
  new consumer launch tessel2 --app items --from alice --state tessel-old.state --wait 0
  for v in v0 v1 v2; do await new consumer approve tessel2 --takes-over tessel --from $v; done
  await shows '.balance == 1000000005' new balance bob --ledger tessel2
}

add_features() {
  step "Add quick blocks, a module, an issuer, a shared account and a remote signer"
  vote 4 old consumer upgrade quill --block-gap 70ms
  old consumer launch fair --module auction.wasm --from alice --fund alice=1000 --fund bob=1000
  old tx call open '{"lot": "urn", "lasts": "2h"}' --ledger fair --from alice
  old consumer launch usd --app payments --from alice --issuer alice --cap 1000000
  old asset mint --ledger usd --from alice --to bob --amount 500
  old asset freeze --ledger usd --from alice --account carol
  old account create treasury --key alice --key bob --key carol --threshold 2 --ledger quill --from alice
  old pay --ledger quill --from alice --to treasury --amount 1000
  move_to_remote_signer home/devnet/v0
}

use_features() {
  step "Use each feature"
  new validator hold v1 # No block is now final without v0's vote.
  for ledger in provider quill bazaar brightwater; do new pay --ledger $ledger --from alice --to bob --amount 1; done
  new validator release v1

  for ledger in bazaar:vase fair:urn; do
    new tx call bid "{\"lot\": \"${ledger#*:}\", \"amount\": 50}" --ledger "${ledger%:*}" --from bob
  done
  expect '.verified and .answer.bid == 50' new query lot '"urn"' --ledger fair
  ! new pay --ledger usd --from bob --to carol --amount 20 || fail "the freeze was lost"
  new asset unfreeze --ledger usd --from alice --account carol
  old pay --ledger usd --from bob --to carol --amount 20
  expect '.balance == 20' old balance carol --ledger usd
  new pay --ledger quill --from treasury --sign-with alice --sign-with bob --to shop --amount 1 --memo quill-shared --json >paid/quill-shared
}

run_signer() {
  HARBOR_PASSPHRASE=rehearsal "${bin[$1]}/harbor" signer run --home vault --listen "$signer_address" >>vault.log 2>&1 &
  signer_job=$!
}

move_to_remote_signer() {
  local signer host
  local -x HARBOR_PASSPHRASE=rehearsal
  old network export network.json
  old validator hold --home "$1"
  mkdir copied && cp -rp "$1/signing" "$1/signed" copied
  signer=$(old signer init --home vault --import copied/signing --json | jq -r .id)
  old network join network.json --home vault
  old signer moved --home vault
  run_signer old
  host=$(old validator use-signer "$signer@$signer_address" --home "$1" --json | jq -r .id)
  old signer allow alpha "$host" --home vault
  rm -r copied "${1:?}/signing" "${1:?}/signed"
  old validator restart --home "$1" --at now
  await old validator release --home "$1"
  old validator status --home "$1" --wait 2m
}

# has_read USER LEDGER says whether that reader has credited each payment exactly once, and nothing else.
has_read() { diff <(jq -r '.deposit.memo // empty' "$1/$2.events" | sort) <(cd paid && printf '%s\n' "$2"-* | sort); }

check_clients() {
  step "Check what the clients saw"
  touch enough
  for sender in "${senders[@]}"; do wait "$sender" || fail "the load failed: see load.log"; done
  [ ! -e unpaid ] || fail "these payments got no receipt: $(xargs <unpaid)"
  awk '$2 ~ /^[0-9]+$/ && /^(quill|provider) / { print; lost += $2 - $3 } END { exit lost > 0 }' load.log || fail "some of the load was not saved"
  jq -es 'all(.status == "succeeded")' paid/* >/dev/null || fail "a payment failed"
  for user in "${users[@]}"; do
    for ledger in "${watched[@]}"; do await has_read "$user" "$ledger"; done
  done
  for release in old new; do
    node "$typescript" "${bin[$release]}/.." $release-ts verify retired.receipt paid/*
    printf '%s\n' retired.receipt paid/* | xargs -n 1 -P 32 "${bin[$release]}/harbor" receipt verify --home $release-go >/dev/null
  done
  echo "All four readers credited each of $(find paid -type f | wc -l) payments once, and all four clients verified every receipt."
}

audit() {
  step "Audit"
  local histories=(load-*.history)
  lab new audit "${histories[@]/#/--history=}"
}

senders=()
build_programs
start_network
add_features
start_clients
leave_work_unfinished
install_programs
restart_together
come_late
finish_old_work
use_features
check_clients
audit
step "The upgrade lost nothing, and paused the ledgers for at most $pause s"

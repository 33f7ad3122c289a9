#!/bin/sh
# Writes one validator's home, with a short history of everything that a ledger stores, as the
# archive that later releases must open. Run `make build` first, or name another build's
# folder in $BIN, and commit the archive.
set -eu
cd "$(dirname "$0")/.."
archive=$PWD/internal/compatibility/testdata/${1:?usage: scripts/keep-data.sh VERSION}.tar.gz
PATH=${BIN:-$PWD/bin}:$PATH
HARBOR_HOME=$(mktemp -d)
export HARBOR_HOME
trap 'harbor devnet down >/dev/null 2>&1 || true; rm -rf "$HARBOR_HOME"' EXIT
kept=$HARBOR_HOME/devnet/v0

await() {
  tries=0
  until "$@" >/dev/null 2>&1; do
    [ $((tries += 1)) -lt 600 ] || { echo "it never happened: $*" >&2; exit 1; }
    sleep 0.1
  done
}
has_snapshot() { ls "$kept"/data/*-"$1"/state-*; }
has_closed() { grep '"by": *"closings"' "$kept"/retired/*.json; }
is_slashed() { harbor validator show "$1" --json | grep '"settled": *true'; }
is_paid() { harbor stake show bob --json | grep '"withdrawals": *\[\]'; }

harbor devnet up --detach --validators 3 --consumers 0 --accounts 0 --set downtime_window=200 \
  --set block_interval=50ms --set maturity_period=5s --set trust_period=15s --set unbonding_period=15s
# With this, v0 is a quorum alone, so the ledgers outlive the others' bans.
harbor stake delegate --from alice --validator v0 --amount 9000000
harbor consumer launch tessel --app items --from alice --fund alice=1000 --fund bob=1000 --fund carol=1000 --fee 1
harbor pay --ledger tessel --from alice --to bob --amount 25 --memo "rent"
harbor item mint --ledger tessel --from alice --item 7 --attribute kind=sword
harbor item give --ledger tessel --from alice --item 7 --to bob
harbor item sell --ledger tessel --from bob --item 7 --price 100
harbor stake delegate --from bob --validator v1 --amount 4000
harbor stake redelegate --from bob --validator v1 --to v0 --amount 1000
harbor stake undelegate --from bob --validator v1 --amount 1000
harbor-lab fault double-sign --validator v1 --ledger tessel
harbor-lab fault kill --validator v2 --ledger tessel
harbor consumer launch fallow --app payments --from bob --fund bob=1000
harbor pay --ledger fallow --from bob --to carol --amount 5 --memo "last"
harbor consumer retire fallow --from v0
await has_closed fallow
await is_slashed v1
await is_slashed v2
harbor validator rotate-key v0
await is_paid
await has_snapshot provider
await has_snapshot tessel

# The journals of those 600 blocks would double the archive. A node may start from any disk.
harbor devnet down
rm "$kept"/data/*-provider/voted "$kept"/data/*-tessel/voted
harbor devnet up --detach

harbor item buy --ledger tessel --from carol --item 7 --price 100
harbor item burn --ledger tessel --from carol --item 7
# The sponsored account has no funds, so its credit pays the fee.
harbor keys new player
harbor sponsor add --ledger tessel --from alice --to player --amount 10
harbor item mint --ledger tessel --from player --item 8
harbor stake undelegate --from alice --validator v0 --amount 500
harbor settings vote retire_after=1h --from v0
harbor consumer launch brightwater --app lending --from carol --fund alice=1000 --interest-rate 10%
harbor loan deposit --ledger brightwater --from alice --amount 1000
harbor loan borrow --ledger brightwater --from alice --amount 400
harbor loan repay --ledger brightwater --from alice --amount 100

# Transfers that are over, then some that wait in each kind of queue, and withdrawals that wait among them.
harbor transfer send --ledger tessel --to-ledger brightwater --from alice --to bob --amount 30 --memo "order 7" --wait
harbor transfer send --ledger tessel --to-ledger provider --from alice --to bob --amount 20 --wait
sleep 2 # Tessel drops a delivered transfer only when the provider's next packet says so.
harbor-lab fault relay-stop --ledger tessel
harbor transfer send --ledger provider --to-ledger tessel --from alice --to carol --amount 11
harbor transfer send --ledger tessel --to-ledger provider --from alice --to carol --amount 13
harbor stake undelegate --from bob --validator v0 --amount 300
harbor devnet down

(cd "$kept" && tar -chf - profile.json validator.toml keys signing signed genesis states retired data) | gzip -9 >"$archive"
echo "Wrote $archive."

#!/bin/sh
# Writes a validator's home that was stopped amid its work, as an archive that later releases must
# finish: a penalty before its slash, a transfer in flight, a killed `pay --batch`, a retired ledger
# and a builder's native ledger. $BIN names the bin/ of a checkout other than this one. It needs Go.
set -eu
cd "$(dirname "$0")/.."
testdata=$PWD/internal/compatibility/testdata
archive=$testdata/unfinished/${1:?usage: scripts/keep-unfinished.sh VERSION}.tar.gz
: "${BIN:=$PWD/bin}"
PATH=$BIN:$PATH
HARBOR_HOME=$(mktemp -d)
export HARBOR_HOME
trap 'harbor devnet down >/dev/null 2>&1 || true; rm -rf "$HARBOR_HOME"' EXIT
kept=$HARBOR_HOME/devnet/v0

await() {
  tries=0
  until "$@" >/dev/null 2>&1; do
    [ $((tries += 1)) -lt 1200 ] || { echo "it never happened: $*" >&2; exit 1; }
    sleep 0.1
  done
}
has_closed() { harbor consumer export quill --out last.state --json | grep '"final": *true' && ls "$kept"/retired/*.json; }
is_banned() { harbor validator show v1 --json | grep '"settled": *false'; }
has_sent() { ls "$kept"/batches/*/sent; }
has_funds() { harbor balance "$1" --ledger visitors --json | grep '"balance": *[1-9]'; }

mkdir "$HARBOR_HOME/program"
cd "$HARBOR_HOME/program"
cp -r "$testdata/guestbook" "$BIN/../go.sum" .
echo 'package main; import ("harbor/cli"; "program/guestbook"); func main() { cli.Main(guestbook.Application) }' >main.go
go mod init program
go mod edit -require harbor@v0.0.0 -replace "harbor=$BIN/.."
go mod tidy
go build

./program devnet up --detach --validators 2 --consumers 1 --accounts 0 --set maturity_period=5s --set trust_period=15s --set unbonding_period=20m
# With this, v0 is a quorum alone.
harbor stake delegate --from alice --validator v0 --amount 9000000
harbor stake delegate --from bob --validator v1 --amount 4000
./program consumer launch visitors --app guestbook --from alice --fund alice=1000 --fund v0=1000
harbor tx call sign '{"text": "hello"}' --ledger visitors --from v0
harbor consumer retire quill --from v0
await has_closed

printf 'account,amount\n' >"$kept/payouts.csv"
for row in bob,5 carol,7; do
  echo "$(harbor balance "${row%,*}" --ledger visitors --json | grep -o 'hb1[a-z0-9]*'),${row#*,}" >>"$kept/payouts.csv"
done
# The batch is killed once it has sent its rows, and before a block can bring their receipts.
harbor pay --home "$kept" --ledger visitors --from v0 --batch "$kept/payouts.csv" &
await has_sent
sleep 0.2
kill -KILL $!
await has_funds carol

harbor-lab fault relay-stop --ledger visitors
harbor transfer send --ledger visitors --to-ledger provider --from alice --to carol --amount 13
harbor-lab fault double-sign --validator v1 --ledger provider
await is_banned
harbor devnet down

mkdir -p "$testdata/unfinished"
(cd "$kept" && tar -chf - --exclude ./run --exclude ./public --exclude '*.log' .) | gzip -9 >"$archive"
echo "Wrote $archive."

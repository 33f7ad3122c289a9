#!/bin/sh
# Harbor's main job on a throwaway devnet. Run it with `make demo`.
set -eu

PATH="$(cd "$(dirname "$0")/../bin" && pwd):$PATH"
HARBOR_HOME=$(mktemp -d "${TMPDIR:-/tmp}/harbor-demo.XXXXXX")
export HARBOR_HOME
cd "$HARBOR_HOME"

clean_up() {
  harbor devnet down >/dev/null 2>&1 || true
  rm -rf "$HARBOR_HOME"
}
trap clean_up EXIT
trap 'exit 130' INT TERM HUP

say() { printf '\n# %s\n' "$1"; }

show() {
  printf '$ %s\n' "$1"
  eval "$1"
}

# Counts the ledgers on which a validator has exactly this power.
ledgers_with_power() {
  harbor status --json | grep -o "\"power\":$1[,}]" | wc -l
}

say "Start four validators. Each runs the provider and three consumer ledgers."
show "harbor devnet up --detach"

say "Pay on Quill. The command returns once the payment is in a certified block."
show "harbor pay --ledger quill --from alice --to bob --amount 25 --json > receipt.json"
show "harbor receipt verify receipt.json"
show "harbor balance bob --ledger quill"

say "Send Quill's currency to Tessel. With --wait, the command returns once it has arrived."
show "harbor transfer send --ledger quill --to-ledger tessel --from alice --to bob --amount 25 --wait"
show "harbor balance bob --ledger tessel --asset quill"

say "Move stake on the provider."
show "harbor stake delegate --from alice --validator v1 --amount 250000"
tries=0
until [ "$(ledgers_with_power 1250000)" -ge 4 ]; do
  tries=$((tries + 1))
  if [ "$tries" -gt 30 ]; then
    echo "The consumers did not follow the provider's stake within 30 s." >&2
    exit 1
  fi
  sleep 1
done

say "Every consumer has followed: v1 has 1,250,000 of a power of 4,250,000."
show "harbor status"

if [ -t 0 ] && [ -t 1 ]; then
  printf '\nThe devnet is still up, with its explorer at the address above. To use it from another terminal:\n'
  printf '  export HARBOR_HOME=%s\nPress Enter to stop it. ' "$HARBOR_HOME"
  read -r _ || true
fi
say "Done. The devnet is stopped and deleted."

#!/usr/bin/env bash
# Measures a devnet's nodes of items under load: first as native code, and then as a module.
#
#   make build && scripts/module-cost.sh bin RATE SECONDS
set -euo pipefail
programs=$1 rate=$2 seconds=$3
work=$(mktemp -d)
harbor() { "$programs/harbor" "$@"; }
trap 'harbor devnet down >/dev/null 2>&1; rm -rf "$work"' EXIT

for form in native module; do
  export HARBOR_HOME=$work/$form
  harbor devnet up --consumers 2 --detach >/dev/null 2>&1
  if [ $form = module ]; then
    harbor app build "$(dirname "$0")/../internal/sandbox/testdata/items" -o "$work/items.wasm"
    harbor consumer upgrade tessel --module "$work/items.wasm" --from v0
    for validator in v0 v1 v2; do harbor consumer upgrade tessel --proposal 1 --from $validator; done
  fi >/dev/null 2>&1
  start=$(($(date +%s) + 15))
  "$programs/harbor-lab" load --ledger tessel --rate "$rate" --duration "${seconds}s" --start $start --history "$work/history" >"$work/load" 2>&1 &
  echo "== $form"
  "$programs/harbor-lab" usage --start $start --duration "${seconds}s" | grep -i 'ledger\|tessel'
  wait $!
  grep -i 'p99\|tessel' "$work/load"
  "$programs/harbor-lab" audit --history "$work/history" | tail -n 1
  rm "$work/history"
  harbor devnet down >/dev/null
done

#!/usr/bin/env bash
# Measures what a remote signer costs four validators: the users' waits, and the signer's processor time and memory.
# It needs Linux.
#
#   scripts/signer-cost.sh bin 12 500 40s local 2ms
#
# That is 12 consumers, each with 500 tx/s for 40 s: first with the signer in the supervisor, and then 2 ms away, there and back.
# Further flags for `harbor devnet up` go in DEVNET.
set -euo pipefail
PATH=$(cd "$1" && pwd):$PATH consumers=$2 rate=$3 duration=$4
shift 4
work=$(mktemp -d) wires=()
export HARBOR_HOME=$work/home

clear_up() {
  harbor devnet down >/dev/null 2>&1 || true
  kill "${wires[@]}" 2>/dev/null || true
  wait
  wires=()
  rm -rf "${work:?}"/*
}
trap 'clear_up; rmdir "$work"' EXIT

ticks() { awk '{print $14 + $15}' "/proc/$signer/stat"; }

for distance in "$@"; do
  read -ra flags <<<"${DEVNET:-}"
  [[ $distance == local ]] || flags+=(--signers)
  harbor devnet up --detach --consumers "$consumers" "${flags[@]}" >/dev/null 2>&1
  if [[ $distance != local ]]; then
    for host in v0 v1 v2 v3; do
      harbor-lab fault far-signer $host --round-trip "$distance" 2>"$work/$host" &
      wires+=($!)
    done
    for i in 0 1 2 3; do
      until grep -qs away "$work/v$i"; do kill -0 "${wires[i]}"; sleep 0.2; done
      harbor validator status v$i --wait 2m >/dev/null
    done
    signer=$(pgrep -of "signer run.*$HARBOR_HOME") before=$(ticks) began=$SECONDS
  fi
  echo "== signer: $distance"
  harbor-lab load --rate "$rate" --duration "$duration" 2>/dev/null | tr -d , |
    awk 'NF == 9 && $2 ~ /^[0-9]+$/ {n++; failed += $4; p50 += $5; p99 += $6}
      END {printf "mean of %d ledgers: p50 %.1f ms, p99 %.1f ms; %d failed\n", n, p50 / n, p99 / n, failed}'
  if [[ $distance != local ]]; then
    awk -v used=$(($(ticks) - before)) -v of=$(((SECONDS - began) * $(getconf CLK_TCK))) \
      '/VmRSS/ {printf "one signer used %.3f cores and %d MB\n", used / of, $2 / 1024}' "/proc/$signer/status"
  fi
  clear_up
done

#!/usr/bin/env bash
# Times a loaded network across three regions that internal/lab/regions makes on this machine.
# It needs Linux, root and iproute2.
#
#   go build -o bin/ ./cmd/... ./internal/lab/regions
#   scripts/three-regions.sh bin 60 even|uneven RATE SECONDS
#
# LAYOUT and LOAD replace the flags "--consumers 1" and "--ledger quill". WARM_UP is in seconds.
# CORES=2 gives each validator that many cores of its own, and leaves the rest to the load.
# FAULT="KILL 0" or "STOP 1 2 3" signals the validators of those numbers 10 s into the load.
# With LEADING=1 it then waits until a turn of v0 has its first block on Quill. That needs curl and jq.
# CUTS="15:B>A,B>C 4:A>C,C>A" drops what region B sends to A and C for 15 s, and then cuts A from C for 4 s. The first cut
# begins 5 s into the load, and each is followed by 15 s of calm. "B~A" drops only packets with data. This needs nft and jq.
# BLOCK_GAP=70ms has the consumers make quick blocks. PLACEMENT is a number that fixes who is in which region.
# TRACE=1 also shows where each block's time went.
# shellcheck disable=SC2086 # Lists of flags are meant to split.
set -euo pipefail
programs=$1 count=$2 stake=$3 rate=$4 seconds=$5
work=$(mktemp -d) seed=$RANDOM$RANDOM genesis=$(date +%s) prefix=hb$$- started=()
trap 'kill "${started[@]}" 2>/dev/null; wait; rm -rf "$work"' EXIT

pinned=() cores=${CORES:-0}
[ "$cores" = 0 ] || taskset -cp "$((count * cores))-$(($(nproc) - 1))" $$ >/dev/null
# With only its share of a full machine, the network itself would hold packets back for seconds.
env -u GOMAXPROCS nice -n -20 "$programs/regions" -prefix "$prefix" >"$work/regions" & started+=($!)
for _ in $(seq 50); do [ -s "$work/regions" ] || sleep 0.1; done
inside() { ip netns exec "$prefix$1" "${@:2}"; }

# Regions hold 40%, 33% and 27% of the validators, whatever their stake.
mapfile -t region_of < <(for i in $(seq 0 $((count - 1))); do
  echo $(((i * 15 >= count * 6) + (i * 15 >= count * 11)))
done | awk -v x="${PLACEMENT:-$RANDOM}" '{ printf "%d %d\n", x = (x * 48271 + 1) % 2147483647, $1 }' | sort -n | cut -d' ' -f2)
# A region that is cut off must hold under a third of the power. With uneven stake, this gives 45%, 32% and 23%.
pattern=012010210201012
[ -z "${CUTS:-}" ] || for i in "${!region_of[@]}"; do region_of[i]=${pattern:i%15:1}; done
hosts=$(for region in "${region_of[@]}"; do echo "198.18.0.$((region + 1))"; done | paste -sd,)
export HARBOR_HOME=$work/home GOMAXPROCS=${GOMAXPROCS:-2}
"$programs/harbor-lab" layout --hosts "$hosts" --index "$(seq -s, 0 $((count - 1)))" --seed "$seed" --genesis "$genesis" \
  --stake "$stake" ${LAYOUT:---consumers 1} ${BLOCK_GAP:+--block-gap $BLOCK_GAP} >/dev/null
for i in "${!region_of[@]}"; do
  [ "$cores" = 0 ] || pinned=(taskset -c "$((i * cores))-$(((i + 1) * cores - 1))")
  ip netns exec "$prefix${region_of[i]}" "${pinned[@]}" "$programs/harbor" validator run \
    --home "$HARBOR_HOME/devnet/v$i" >"$work/v$i.log" 2>&1 &
  started+=($!)
done

start=$(($(date +%s) + ${WARM_UP:-12})) shares=()
for region in 0 1 2; do
  inside $region "$programs/harbor-lab" load ${LOAD:---ledger quill} --rate "$rate" --duration "${seconds}s" --seed "$seed" \
    --start $start --share $region --shares 3 --entry "198.18.0.$((region + 1))" \
    --summary "$work/$region.summary" --history "$work/$region.history" >"$work/$region.load" 2>&1 &
  shares+=($!)
done
sleep_until() { sleep "$(date +%s.%N | awk -v at=$((start + $1)) '{ print (at > $1 ? at - $1 : 0) }')"; }
at=5 spans=()
for cut in ${CUTS:-}; do
  sleep_until $at
  for way in $(tr ABC, '012 ' <<<"${cut#*:}"); do
    # An acknowledgement has up to 80 bytes, and the smallest TLS record makes it more.
    [ "${way:1:1}" = '>' ] && least=0 || least=81
    inside "${way:2}" nft "table ip cut { chain in { type filter hook input priority 0;
      ip saddr 198.18.0.$((${way::1} + 1)) ip length >= $least drop; }; }"
  done
  heals=$((at + ${cut%%:*}))
  sleep_until $heals
  for region in 0 1 2; do inside $region nft flush ruleset; done
  # A cut also delays what was sent just before it.
  spans+=("$cut $((at - 1)) $heals" "healed $heals $((heals + 13))") at=$((heals + 15))
done
await_turn_of_v0() {
  local height=0 leader=v0 before=v0 region=${region_of[0]}
  until [ "$leader" = v0 ] && [ "$before" != v0 ]; do
    before=$leader
    read -r height leader < <(inside "$region" curl -sS --json "{\"height\": $height, \"wait_ms\": 5000}" \
      "http://198.18.0.$((region + 1)):26033/harbor.v1.LedgerService/GetHeader" | jq -r '.block.header | "\(.height | tonumber + 1) \(.leader)"')
  done
}
read -r signal victims <<<"${FAULT:-}"
if [ -n "$signal" ]; then
  sleep $((start + 10 - $(date +%s)))
  hit=$(for i in $victims; do echo "${started[i + 1]}" && pgrep -P "${started[i + 1]}"; done)
  [ -z "${LEADING:-}" ] || await_turn_of_v0
  kill "-$signal" $hit
  struck=$(($(date +%s) - start))
  wait "${shares[@]}"
  [ "$signal" != STOP ] || kill -CONT $hit
  "$programs/harbor-lab" report --from "${struck}s" --to "$((struck + 12))s" "$work"/*.summary
  "$programs/harbor-lab" report --from "$((struck + 10))s" "$work"/*.summary
fi
measured=$(for i in "${!region_of[@]}"; do [ "${region_of[i]}" != 0 ] || echo "--validator v$i"; done)
[ -n "$signal${CUTS:-}" ] || inside 0 "$programs/harbor-lab" usage $measured --start $start --duration "${seconds}s"
wait "${shares[@]}"
traces=()
for region in ${TRACE:+0 1 2}; do
  # A supervisor answers only within its region.
  inside "$region" "$programs/harbor-lab" trace --out "$work/$region.traces" --region "$region" &>/dev/null || true
  traces+=("$work/$region.traces")
done
"$programs/harbor-lab" report "$work"/*.summary "${traces[@]}"
for span in "${spans[@]}"; do
  read -r name from to <<<"$span"
  echo "$name: p99 in A, B and C" "$(for summary in "$work"/?.summary; do
    "$programs/harbor-lab" report --from "${from}s" --to "${to}s" --json "$summary" | jq '[.ledgers[].p99_ms] | max'
  done | xargs)"
done
cat "$work"/?.history >"$work/all"
inside 0 "$programs/harbor-lab" audit --history "$work/all" | tail -n 1

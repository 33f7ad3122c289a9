#!/usr/bin/env bash
# Measures four validators of one large ledger: their waits, cost and memory under load, and how soon one
# signs again after a kill, a damaged page or a wipe. It needs Linux, root, iproute2, curl, jq and GNU time.
#
#   scripts/large-state.sh bin 100000000 load:10000:300 load:2000:900 uniform:2000:120 export kill damage wipe:1gbit audit launch takeover
#
# Each step prints its figures. Loads are load:RATE:SECONDS, and uniform draws all accounts equally often. The faults
# strike v3 under 2,000 tx/s, and a wipe first slows its link to the given rate. A tenth of all payments open an account.
# A launch copies the ledger, and a takeover retires it, so that comes last. profile:RATE:SECONDS is a load that saves v0's profile here.
# The nodes' pages are dropped from the system's cache every second, unless CACHED is set.
set -euo pipefail
PATH=$(cd "$1" && pwd):$PATH accounts=$2
shift 2
work=$(mktemp -d) near=hb$$-near far=hb$$-far
trap 'kill $(jobs -p) 2>/dev/null; wait; ip netns del $near; ip netns del $far; rm -rf "$work"' EXIT
export HARBOR_HOME=$work/home

ip netns add $near && ip netns add $far
ip -n $near link add wire type veth peer name wire netns $far
for side in $near:1 $far:2; do
  ip -n "${side%:*}" -batch - <<<"address add 198.18.0.${side#*:}/24 dev wire"$'\n'"link set wire up"$'\n'"link set lo up"
done

harbor-lab layout --hosts 198.18.0.1,198.18.0.1,198.18.0.1,198.18.0.2 --index 0,1,2,3 --seed $RANDOM --genesis "$(date +%s)" \
  --consumers 1 --accounts "$accounts" >/dev/null
echo "layout: $SECONDS s"
# Faults are ordered from a home that has v3 alone, as its host would.
mkdir -p "$work/far/devnet"
ln -s "$HARBOR_HOME"/devnet/{plan.json,v3} "$work/far/devnet"
spaces=("$near" "$near" "$near" "$far")
for i in 0 1 2 3; do
  ip netns exec "${spaces[i]}" harbor validator run --home "$HARBOR_HOME/devnet/v$i" >"$work/v$i.log" 2>&1 &
  [ -n "${CACHED:-}" ] || while sleep 1; do
    find "$HARBOR_HOME/devnet/v$i" -name 'paged-*' -exec dd if={} iflag=nocache count=0 \; 2>/dev/null || true
  done &
done

nodes() {
  for i in 0 1 2 3; do
    { ip netns exec "${spaces[i]}" harbor validator status --home "$HARBOR_HOME/devnet/v$i" --json 2>/dev/null || true; } | jq -r ".nodes[1].$1"
  done
}
metric() { ip netns exec $far curl -sm 1 --noproxy '*' http://198.18.0.2:26033/metrics | awk "/^harbor_$1[{ ]/ { print \$2 }"; }
since() { awk "BEGIN { printf \"%.1f\", $EPOCHREALTIME - $1 }"; }
fault() { ip netns exec $far harbor-lab fault "$1" --home "$work/far" --ledger quill >/dev/null; }
await() { until [ "$(metric "$1" || true)" = 1 ]; do sleep 0.1; done; }
load=(ip netns exec "$near" harbor-lab load --ledger quill --new-payees 10% --json)

# used prints each node's processor ticks, bytes written and peak KiB.
used() {
  for pid in $(nodes pid); do
    echo "$(awk '{ print $14 + $15 }' "/proc/$pid/stat") $(awk '/^write_bytes|^VmHWM/ { printf "%s ", $2 }' "/proc/$pid/io" "/proc/$pid/status")"
  done
}

measure() {
  for pid in $(nodes pid); do echo 5 >"/proc/$pid/clear_refs"; done
  used >"$work/before"
  "${load[@]}" --rate "$1" --duration "$2s" "${@:3}" |
    jq -j '.ledgers[0] | "saved \(.saved) of \(.sent), p50 \(.p50_ms), p99 \(.p99_ms), gap \(.longest_gap_ms) ms; "'
  used | paste "$work/before" - | awk -v seconds="$2" '
    { cores = cores sprintf(" %.3f", ($4 - $1) / 100 / seconds); peaks = peaks sprintf(" %d", $6 / 1024); written += $5 - $2 }
    END { printf "cores%s; MiB%s; %.0f GB a day with the log\n", cores, peaks, written / NR / seconds * 86400 / 1e9 }'
}

# strike runs a command under load, with v3's node dead, and times the node's return.
strike() {
  "${load[@]}" --rate 2000 --duration 1h --drain 1s >/dev/null 2>&1 &
  local loading=$! began
  sleep $((5 + RANDOM % 15))
  fault kill
  "$@"
  began=$EPOCHREALTIME
  fault restart 2>/dev/null || true # It gives up waiting after 30 s.
  await caught_up && await signing
  echo "signs after $(since "$began") s, at height $(metric height), with a peak of $(used | awk 'END { printf "%d", $3 / 1024 }') MiB"
  kill "$loading"
  wait "$loading" || true
}

# timed runs a command, and prints its time and peak memory.
timed() {
  ip netns exec $near time -f '%e %M' -o "$work/time$BASHPID" "$@" >"$work/out$BASHPID" 2>&1 || { tail "$work/out$BASHPID" && false; }
  awk -v name="${*:1:3}" '{ printf "  %s: %.0f s, %d MiB\n", name, $1, $2 / 1024 }' "$work/time$BASHPID"
}

export_under_load() {
  measure 2000 90 &
  timed harbor consumer export quill --out "$work/export"
  wait $!
}

# found launches a ledger from the export, has three validators approve it side by side, and pays on it.
found() {
  local began=$EPOCHREALTIME name=$1 approvers=()
  timed harbor consumer launch "$name" --app payments --from alice --wait 0 --state "$work/export" $2
  for i in 0 1 2; do
    timed harbor consumer approve "$name" --from v$i "${@:3}" &
    approvers+=($!)
  done
  for pid in "${approvers[@]}"; do wait "$pid"; done
  until ip netns exec $near harbor pay --ledger "$name" --from alice --to bob --amount 1 >/dev/null 2>&1; do sleep 1; done
  echo "  $name saves a payment $(since "$began") s after the launch began"
}

launch() {
  echo && timed harbor consumer export quill --out "$work/export"
  found copy --copy --state "$HARBOR_HOME/launches/copy.state"
}

takeover() {
  for i in 0 1 2; do ip netns exec $near harbor consumer retire quill --from v$i >/dev/null; done
  until ip netns exec $near harbor consumer show quill --json | jq -e '.state == "retired"' >/dev/null; do sleep 1; done
  echo && timed harbor consumer export quill --out "$work/export"
  found heir "" --takes-over quill
}

# The mark is what a node leaves once it has met the damage.
damage() {
  local file
  file=$(find "$(nodes dir | tail -n 1)" -name 'paged-*.pages-*' -size +8M -printf '%s %p\n' | sort -n | awk 'NR == 1 { print $2 }')
  dd if=/dev/zero of="$file" bs=4096 seek=1000 count=1 conv=notrunc status=none
  touch "${file%pages-*}doubted"
}

began=$EPOCHREALTIME
await caught_up && await signing
echo "first start: $(since "$began") s"
sleep 10
for step in "$@"; do
  IFS=: read -r kind rate seconds <<<"$step"
  echo -n "$step: "
  case $kind in
  load) measure "$rate" "$seconds" ;;
  uniform) measure "$rate" "$seconds" --uniform ;;
  profile)
    ip netns exec $near harbor-lab profile cpu --validator v0 --ledger quill --duration "${seconds}s" --out . >/dev/null &
    measure "$rate" "$seconds" && wait $!
    ;;
  export) export_under_load ;;
  audit) echo && timed harbor-lab audit ;;
  launch | takeover) $kind ;;
  kill) strike true ;;
  damage) strike damage ;;
  wipe) tc -n $near qdisc replace dev wire root tbf rate "$rate" burst 512k latency 20ms && strike fault wipe ;;
  esac
done
echo "disk: $(du -sm "$(nodes dir | head -n 1)" | cut -f 1) MiB"
grep -o 'restored the state from peers.*\|peers have given.*\|will be rebuilt' "$work/v3.log" || true

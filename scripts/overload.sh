#!/usr/bin/env bash
# Overloads a network of real processes on this machine, and prints what it still does.
# It needs Linux, root, bash 5, jq, iproute2, nftables, the cgroup cpu controller and `make build`.
#
#   scripts/overload.sh links      16 validators with links of MBIT=8 each way are offered 13,000 tx/s
#   scripts/overload.sh machines   30 validators with MILLICORES=120 each are offered 16,000 tx/s
#   scripts/overload.sh reads      10 validators with MILLICORES=300 each get 2,000 tx/s and READS=40000 a second
#   scripts/overload.sh host       40 validators carry 2,000 tx/s on a host that has only MILLICORES=1500 left for them
#   scripts/overload.sh hiccup     150 idle validators share MILLICORES=5000, and every packet is lost for a second
#   scripts/overload.sh restart    the same, but a fifth of the validators restart
#   scripts/overload.sh peak       4 validators with no limit are offered 150,000 tx/s
#   scripts/overload.sh faults     10 validators carry 10,000 tx/s with bursts of twice that and READS=40000 a second,
#                                  while 30% of them die, then stall, and then return with empty disks
#
# VALIDATORS, RATE and SPAN, in seconds, change any case. NODE_CPUS and LOAD_CPUS are lists for taskset.
# SEED fixes which entry nodes are popular, and so how much of the load a fault hits. Give two builds the same.
# BLOCK_GAP=70ms has the consumers make quick blocks.
# BIN names another folder of programs, to compare two builds, and LAB another harbor-lab for the reads.
# shellcheck disable=SC2046,SC2086 # Lists of flags are meant to split.
set -euo pipefail
case=${1:-}
case $case in
links) : "${VALIDATORS:=16}" "${RATE:=13000}" "${MBIT:=8}" ;;
machines) : "${VALIDATORS:=30}" "${RATE:=16000}" "${MILLICORES:=120}" ;;
reads) : "${VALIDATORS:=10}" "${RATE:=2000}" "${MILLICORES:=300}" "${READS:=40000}" ;;
host) : "${VALIDATORS:=40}" "${RATE:=2000}" "${MILLICORES:=1500}" ;;
hiccup | restart) : "${VALIDATORS:=150}" "${RATE:=30}" "${MILLICORES:=5000}" ;;
peak) : "${VALIDATORS:=4}" "${RATE:=150000}" ;;
faults) : "${VALIDATORS:=10}" "${RATE:=10000}" "${READS:=40000}" "${SPAN:=60}" ;;
*) echo "usage: $0 links|machines|reads|host|hiccup|restart|peak|faults" >&2 && exit 2 ;;
esac
all_cpus=$(taskset -cp $$ | sed 's/.*: //')
: "${SPAN:=40}" "${NODE_CPUS:=$all_cpus}" "${LOAD_CPUS:=$all_cpus}"

# Everything runs in namespaces of its own, so several cases can run side by side.
[ -n "${IS_INSIDE:-}" ] || IS_INSIDE=1 exec unshare --net --mount bash "$0" "$@"
ip link set lo up
PATH="${BIN:-$(cd "$(dirname "$0")/../bin" && pwd)}:$PATH"
work=$(mktemp -d) started=() groups=() everyone=$(seq 0 $((VALIDATORS - 1)))
export HARBOR_HOME=$work/home

# limit GROUP MILLICORES|max PERIOD_MS gives a cgroup, which is below this process's own, that much of each period.
if [ -e /sys/fs/cgroup/cpu/cpu.cfs_quota_us ]; then
  group=/sys/fs/cgroup/cpu$(awk -F: '$2 ~ /^cpu(,|$)/ {print $3}' /proc/self/cgroup)/harbor-$$
  set_quota() { echo "$3" >"$group-$1/cpu.cfs_period_us" && echo "${2/max/-1}" >"$group-$1/cpu.cfs_quota_us"; }
else
  group=/sys/fs/cgroup$(sed -n 's/^0:://p' /proc/self/cgroup)/harbor-$$
  set_quota() { echo "$2 $3" >"$group-$1/cpu.max"; }
fi
limit() { set_quota "$1" "$([ "$2" = max ] && echo max || echo $(($2 * $3)))" $(($3 * 1000)); }
make_group() { mkdir "$group-$1" && groups+=("$1"); }
enter() { echo $BASHPID >"$group-$1/cgroup.procs"; }

clean_up() {
  set +e
  for each in "${groups[@]}"; do limit "$each" max 20; done
  [ ! -e "$work/up.log" ] || harbor devnet down >/dev/null 2>&1
  kill "${started[@]}" 2>/dev/null
  wait
  for each in "${groups[@]}"; do rmdir "$group-$each" 2>/dev/null || { sleep 2 && rmdir "$group-$each"; }; done
  rm -rf "$work"
}
trap clean_up EXIT
trap 'exit 130' INT TERM HUP

# lay_out PREFIX makes a home for a validator at each address from PREFIX.1 on.
lay_out() {
  harbor-lab layout --hosts "$(seq -s, -f "$1.%g" 1 "$VALIDATORS")" --index "$(seq -s, 0 $((VALIDATORS - 1)))" \
    --seed 7 --genesis "$(date +%s)" --consumers 1 --stake uneven ${BLOCK_GAP:+--block-gap $BLOCK_GAP} >/dev/null
}

# run_validator NUMBER [COMMAND...] becomes that validator, by way of a command.
run_validator() { exec "${@:2}" taskset -c "$NODE_CPUS" harbor validator run --home "$HARBOR_HOME/devnet/v$1" >"$work/v$1.log" 2>&1; }

start_devnet() { taskset -c "$NODE_CPUS" harbor devnet up --detach --validators "$VALIDATORS" ${BLOCK_GAP:+--block-gap $BLOCK_GAP} "$@" >"$work/up.log" 2>&1; }

# shape DEVICE src|dst TC... limits what leaves a device, apart from the users' packets, with a queue of 100 ms.
shape() {
  "${@:3}" -batch - <<END
qdisc add dev $1 root handle 1: htb default 1
class add dev $1 parent 1: classid 1:1 htb rate ${MBIT}mbit burst 8k quantum 1514
class add dev $1 parent 1: classid 1:2 htb rate 10gbit burst 1m cburst 1m quantum 60000
qdisc add dev $1 parent 1:1 bfifo limit $((MBIT * 12500))
filter add dev $1 parent 1: protocol ip u32 match ip $2 198.18.0.254/32 flowid 1:2
END
}

start_on_thin_links() {
  mount -t tmpfs none /run && mkdir /run/netns
  ip link add name switch type bridge && ip addr add 198.18.0.254/24 dev switch && ip link set switch up
  lay_out 198.18.0
  for i in $everyone; do
    ip netns add "v$i"
    ip link add name "port$i" type veth peer name wire netns "v$i"
    ip link set "port$i" master switch up
    ip -n "v$i" addr add "198.18.0.$((i + 1))/24" dev wire
    ip -n "v$i" link set wire gso_max_segs 2 up && ip -n "v$i" link set lo up
    shape wire dst tc -n "v$i" && shape "port$i" src tc
    GOMAXPROCS=2 run_validator "$i" ip netns exec "v$i" &
    started+=($!)
  done
}

start_in_own_groups() {
  lay_out 127.0.1
  for i in $everyone; do
    make_group "$i"
    (enter "$i" && GOMAXPROCS=${GOMAXPROCS:-1} run_validator "$i") &
    started+=($!)
  done
}

# offer NAME FROM SECONDS FLAGS... starts a load, so many seconds into the run.
offer() {
  taskset -c "$LOAD_CPUS" harbor-lab load --start $((start + $2)) --duration "$3s" --summary "$work/$1.summary" ${SEED:+--seed $((SEED + 1000 * $2))} "${@:4}" \
    >"$work/$1.log" 2>&1 &
  started+=($!) awaited+=($!)
}

# strike deals three faults to 30% of the validators. Each begins amid a burst, and the first two last a sixth of the run.
strike() {
  local some at=$((start + SPAN / 12))
  some=$(seq -f --validator=v%g $((VALIDATORS - VALIDATORS * 3 / 10)) $((VALIDATORS - 1)))
  harbor-lab fault kill $some --at $at
  harbor-lab fault restart $some --at $((at + SPAN / 6))
  harbor-lab fault pause $some --at $((at + SPAN * 2 / 6))
  harbor-lab fault resume $some --at $((at + SPAN * 3 / 6))
  harbor-lab fault wipe $some --at $((at + SPAN * 4 / 6))
  harbor-lab fault restart $some
}

# report TITLE FROM TO [LOAD] prints a line for each ledger. A wait is "none" if more than that share was never saved.
report() {
  harbor-lab report --json --from "$2s" --to "$3s" "$work/${4:-load}.summary" | jq -r --arg title "$1" --argjson span $(($3 - $2)) '
    def wait: if . > 1e6 then "none" else "\(.) ms" end;
    .ledgers[] | "\($title), \(.name): \(.blocks_per_second * 100 | round / 100) blocks/s, \(.saved / $span | round) tx/s saved, " +
    "p50 \(.p50_ms | wait), p99 \(.p99_ms | wait), longest wait \(.max_ms | wait), longest gap \(.longest_gap_ms) ms"'
}

period_ms=20 traffic="--ledger quill --rate $RATE" awaited=()
case $case in
links) start_on_thin_links ;;
machines | reads) start_in_own_groups ;;
# Other tenants take a processor away for long stretches.
host) make_group host && period_ms=200 && (enter host && GOMAXPROCS=2 start_devnet --consumers 1 --stake uneven) ;;
hiccup | restart) make_group host && (enter host && start_devnet --consumers 1 --accounts 1000) ;;
peak) start_devnet --consumers 1 ;;
faults) start_devnet --consumers 2 && traffic="--rate 200 --rate-of quill=$RATE --history $work/history" ;;
esac
case $case in links | machines | peak) traffic+=" --lifetime 10s --drain 2s" ;; esac

harbor-lab load --ledger quill --rate 500 --duration 6s >/dev/null 2>&1
for each in "${groups[@]}"; do limit "$each" "$MILLICORES" $period_ms; done
start=$(($(date +%s) + 4))
offer load 0 "$SPAN" $traffic
[ "$case" != faults ] || for third in 0 1 2; do offer burst$third $((SPAN * third / 3 + SPAN / 20)) $((SPAN / 12)) --ledger quill --rate "$RATE"; done
sleep 3
if [ "${READS:-0}" != 0 ]; then
  taskset -c "$LOAD_CPUS" "${LAB:-harbor-lab}" read --ledger quill --rate "$READS" --duration "${SPAN}s" &
  started+=($!) awaited+=($!)
fi
case $case in
faults) strike >/dev/null ;;
hiccup)
  sleep 3 && nft 'add table inet hiccup; add chain inet hiccup drops { type filter hook input priority 0; policy drop; }'
  sleep 1 && nft delete table inet hiccup
  ;;
restart) sleep 3 && harbor-lab fault restart $(seq -f --validator=v%g $((VALIDATORS * 4 / 5)) $((VALIDATORS - 1))) >/dev/null ;;
esac
wait "${awaited[@]}"

if [ "$case" = faults ]; then
  titles=(die stall "empty disks")
  for third in 0 1 2; do
    report "${titles[third]}" $((SPAN * third / 3)) $((SPAN * (third + 1) / 3))
    report "${titles[third]}, the burst" 0 $((SPAN / 12)) burst$third
  done
  harbor-lab audit --history "$work/history" | tail -n 1
else
  report "$case" 0 "$SPAN"
fi

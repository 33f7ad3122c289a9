#!/usr/bin/env bash
# Holds the wide exam on a list of Linux hosts, and prints its report. See docs/testing.md.
#
#   make build
#   scripts/wide-exam.sh hosts.txt results --ledger quill --placement far
#
# The flags are those of `harbor-lab exam schedule`, and --set-clock. A file for --schedule must be
# at that path on every host. Each host needs nft, and must let
# "$SSH HOST COMMAND" in as root: SSH is "ssh -l root" unless set. Hosts reach each other over IPv4 by
# the same names. The exam's files stay there under harbor-exam/.
set -euo pipefail

# `exam sit` calls this on the hosts that a fault hits. Only packets of the exam's own hosts are
# dropped, so the machine that runs this script keeps its way in.
if [ "${1:-}" = fault ]; then
  addresses() { getent ahostsv4 "$@" | cut -d' ' -f1 | sort -u | paste -sd,; }
  filter() { nft "table ip harbor_exam { chain $1put { type filter hook $1put priority 0; $2 drop; }; }"; }
  step_clock() { date -s "@$(date +%s.%N | awk -v ms="$1" '{ printf "%.3f", $1 + ms / 1000 }')" >/dev/null; }
  # Each fault leaves the command that mends it.
  undo="nft delete table ip harbor_exam"
  case $2 in
  cut) others=$(addresses "${@:3}") && filter in "ip saddr { $others }" && filter out "ip daddr { $others }" ;;
  unheard) filter out "ip daddr { $(addresses "${@:3}") }" ;;
  loss) filter in "iif != lo ip saddr { $(addresses "${@:4}") } numgen random mod 100 < ${3%.*}" ;;
  thin-link)
    others=$(addresses "${@:4}") limit="limit rate over $((${3%.*} * 125000)) bytes/second"
    filter in "iif != lo ip saddr { $others } $limit" && filter out "oif != lo ip daddr { $others } $limit"
    ;;
  freeze) undo="./harbor-lab fault resume" && ./harbor-lab fault pause ;;
  kill) undo="./harbor-lab fault restart" && ./harbor-lab fault kill ;;
  clock) undo="step_clock $((-${3%.*}))" && step_clock "${3%.*}" ;;
  other-work)
    undo="kill"
    for _ in $(seq "$(nproc | awk -v each="$3" '{ print int($1 * each + 0.99) }')"); do
      timeout 2h sh -c 'while :; do :; done' >/dev/null 2>&1 </dev/null &
      undo+=" $!"
    done
    ;;
  mend) read -ra command <undo && undo=true && "${command[@]}" ;;
  esac || { echo true >undo && exit 1; }
  echo "$undo" >undo
  exit
fi

[ $# -ge 2 ] || { echo "usage: $0 HOSTS_FILE NEW_FOLDER [FLAG...]" >&2; exit 2; }
list=$1 results=$2 flags=("${@:3}") programs=${PROGRAMS:-bin} remote=harbor-exam/$(date +%s) agreed=()
read -ra ssh <<<"${SSH:-ssh -l root}"
for flag in "${flags[@]}"; do [ "$flag" = --set-clock ] || agreed+=("$flag"); done
schedule=$("$programs/harbor-lab" exam schedule --hosts "$list" "${agreed[@]}" --json)
if grep -qE '"action":"(slow-disk|cpu-limit)"' <<<"$schedule"; then
  echo "this script can neither slow a disk nor limit a processor; deal those yourself, as harbor-lab exam sit --help says" >&2
  exit 2
fi
proctor=$(grep -o '"proctor":"[^"]*' <<<"$schedule" | cut -d'"' -f4)
mapfile -t hosts < <(sed 's/#.*//; s/\r//' "$list" | awk 'NF > 1 { print $2 }')
mkdir "$results"
cp "$programs/harbor" "$programs/harbor-lab" "$results" && cp "$list" "$results/hosts" && cp "$0" "$results/wide-exam.sh"
tar -czf "$results/bundle" -C "$results" harbor harbor-lab hosts wide-exam.sh

on() { "${ssh[@]}" "$1" "mkdir -p $remote/$1 && cd $remote/$1 && $2"; }
everywhere() {
  local jobs=() failed=0
  for host in "${hosts[@]}"; do "$1" "$host" & jobs+=($!); done
  for job in "${jobs[@]}"; do wait "$job" || failed=1; done
  return $failed
}
install() { on "$1" "tar -xz" <"$results/bundle"; }
sit() {
  on "$1" "{ nohup ./harbor-lab exam sit --hosts hosts --as $1 --home net --out out \
    --fault-command 'bash wide-exam.sh fault' ${flags[*]@Q} >sit.log 2>&1 </dev/null & echo \$! >pid; }"
}
stop() { on "$1" "grep -qs harbor-lab /proc/\$(cat pid)/cmdline && kill \$(cat pid); true"; }
fetch() { mkdir "$results/$1" && on "$1" "tar -c sit.log -C out ." | tar -xC "$results/$1"; }

everywhere install
trap 'everywhere stop' EXIT
everywhere sit
for step in "await ready" start "await finished"; do on "$proctor" "./harbor-lab exam $step --home net"; done
everywhere fetch || true # The report names the hosts that are missing.
"$programs/harbor-lab" exam report "$results" | tee "$results/report.txt"

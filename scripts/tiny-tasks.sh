#!/usr/bin/env bash
# The tiny-task figures from nothing: three nodes and the driver on the same 12 cores.
# Prints one line of JSON for each row. Arguments choose rows, which are named below.
#
#   CORES=0-11  PORT=7500   where to run, and the first port
#   BLACKBOARD              the command to measure; this checkout's by default
#   TMPDIR                  where the nodes' data goes; it should be a real disk
set -euo pipefail
blackboard=${BLACKBOARD:-$(dirname "$(dirname "$(readlink -f "$0")")")/blackboard}
work=$(mktemp -d "${TMPDIR:-/var/tmp}/tiny-tasks-XXXXXX")

pinned() {
  taskset -c "${CORES:-0-11}" "$blackboard" "$@" --cluster "$work/cluster"
}

finish() {
  [[ ! -d $work/cluster ]] || pinned cluster down >&2
  rm -rf "$work"
}
trap finish EXIT

(($#)) || set -- few lone relay hot short-relay short-hot bank hot-bank
pinned cluster up --nodes 3 --port "${PORT:-7500}" >&2
for row in "$@"; do
  case $row in
    relay) workload=(relay --tokens 2000000 --hops 50) ;;
    hot) workload=(hot --tokens 1000000 --hops 50) ;;
    short-relay) workload=(relay --tokens 2000000 --hops 10) ;;
    short-hot) workload=(hot --tokens 1000000 --hops 10) ;;
    few) workload=(relay --tokens 1000 --hops 3000) ;;
    lone) workload=(relay --tokens 1 --hops 5000) ;;
    bank) workload=(bank) ;;
    hot-bank) workload=(bank --hot) ;;
    *)
      echo "unknown row: $row" >&2
      exit 2
      ;;
  esac
  result=$(pinned bench "${workload[@]}" --json)
  echo "$row $result"
done

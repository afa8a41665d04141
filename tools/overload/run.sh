#!/usr/bin/env bash
# Offers one space 2, 5 and 10 times its capacity, each followed by half of it, while a second space
# gets a few writes. Prints a row for each phase. It needs six cores: four for three nodes, and two
# for the driver. docs/internals/overload.md explains the columns.
#
#   MODE=free|runs  HEAP=1g  BURST=60  REST=20   the space, each node's heap, and the phases' seconds
#   TIMES=2,5,10    CAPACITY                     the bursts, and jobs a second; measured by default
#   PORT=7500       BLACKBOARD                   the first port, and the command to measure
set -euo pipefail
here=$(dirname "$(readlink -f "$0")")
home=$here/../..
# shellcheck source=scripts/launch.sh
source "$home/scripts/launch.sh"
blackboard=$(readlink -f "${BLACKBOARD:-$home/blackboard}")
work=$(mktemp -d "${TMPDIR:-/var/tmp}/overload-XXXXXX")
export BLACKBOARD_CLUSTER=$work/cluster
read -ra cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')
((${#cores[@]} >= 6)) || die "this needs six cores"

finish() {
  [[ ! -d $work/cluster ]] || "$blackboard" cluster down >&2
  rm -rf "$work"
}
trap finish EXIT

pinned() {
  local IFS=,
  taskset -c "${cores[*]:$1:$2}" "${@:3}"
}

cp "$here/Hops.java" "$work"
[[ ${MODE:-free} == free ]] || sed -i 's#// With MODE=runs.*#rules.inRuns();#' "$work/Hops.java"
BLACKBOARD_JAVA_OPTS="-Xmx${HEAP:-1g} ${BLACKBOARD_JAVA_OPTS:-}" \
  pinned 0 4 "$blackboard" cluster up --nodes 3 --cores 2 --port "${PORT:-7500}" >&2
"$blackboard" deploy --space heavy --partitions 12 "$work/Hops.java" >&2
"$blackboard" deploy --space quiet --partitions 3 "$work/Hops.java" >&2

home=$(dirname "$blackboard")
find_jdk
find_jars
pinned 4 2 "$JAVA_HOME/bin/java" -Xmx2g -XX:+UseParallelGC -cp "$lib/blackboard/*" "$here/Offer.java" \
  "127.0.0.1:${PORT:-7500}" "${CAPACITY:-0}" "${TIMES:-2,5,10}" "${BURST:-60}" "${REST:-20}"

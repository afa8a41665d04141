#!/usr/bin/env bash
# Keeps nodes joining, leaving and dying in a local cluster while something else keeps it busy.
# Each round kills some nodes for good, adds some and drains some.
#
#   scripts/churn.sh DIR
#   ROUNDS=10  ROUND_SECONDS=60  KILLS=3  JOINS=4  DRAINS=3
set -euo pipefail
blackboard=$(dirname "$(dirname "$(readlink -f "$0")")")/blackboard
cluster=${1:?usage: churn.sh DIR}

say() { echo "$SECONDS s: $*"; }

# Some running nodes, drawn at random.
draw() {
  local file
  for file in "$cluster"/node-*.pid; do
    if kill -0 "$(<"$file")" 2>/dev/null; then basename "$file" .pid; fi
  done | cut -d- -f2 | shuf -n "$1" | paste -sd,
}

for ((round = 1; round <= ${ROUNDS:-10}; round++)); do
  # Two of a partition's three replicas, gone for good, would be a job for an operator.
  until victims=$(draw "${KILLS:-3}") &&
    "$blackboard" cluster can-stop --cluster "$cluster" "$victims" >/dev/null; do :; done
  say "killing $victims"
  for node in ${victims//,/ }; do
    kill -9 "$(<"$cluster/node-$node.pid")"
    rm "$cluster/node-$node.pid"
  done
  size=$(($(wc -l <"$cluster/addresses") + ${JOINS:-4}))
  "$blackboard" cluster scale --cluster "$cluster" --nodes $size >/dev/null
  say "${JOINS:-4} have joined"
  say "$("$blackboard" cluster drain --cluster "$cluster" "$(draw "${DRAINS:-3}")")"
  rest=$((round * ${ROUND_SECONDS:-60} - SECONDS))
  ((rest <= 0)) || sleep $rest
done

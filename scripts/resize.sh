#!/usr/bin/env bash
# Takes a local cluster through several sizes while something else keeps it busy, and prints when
# each step happens. During each step it kills a node, and starts it again a few seconds later.
#
#   scripts/resize.sh DIR 12 4
#   KILLS=0      kill nothing
#   REST=20      seconds of quiet before each step
set -euo pipefail
blackboard=$(dirname "$(dirname "$(readlink -f "$0")")")/blackboard
cluster=${1:?usage: resize.sh DIR SIZE...}
shift

say() { echo "$SECONDS s: $*"; }
is_moving() { [[ $("$blackboard" cluster status --cluster "$cluster" --json) != *'"moves":0'* ]]; }

for size in "$@"; do
  sleep "${REST:-20}"
  say "scaling to $size"
  "$blackboard" cluster scale --cluster "$cluster" --nodes "$size" &
  scaling=$!
  while ((${KILLS:-1})) && kill -0 $scaling 2>/dev/null; do
    is_moving || continue
    node=$((RANDOM % size + 1))
    say "killing node $node"
    kill -9 "$(<"$cluster/node-$node.pid")"
    sleep 3
    "$blackboard" cluster up --cluster "$cluster" --only $node >/dev/null
    sleep 3
  done
  wait $scaling
  say "at $size nodes"
done

#!/usr/bin/env bash
# Releases a map during the main job, and prints the worst second of each step of the release.
# Call it like `compare-main-job.sh run`, after that script's `prepare`:
#
#   tools/release-under-load.sh --rate 40000 --seconds 180
#
# The loader would have a machine of its own, so here it gets only the cores that are left over.
set -euo pipefail
home=$(dirname "$(dirname "$(readlink -f "$0")")")
log=$(mktemp)
trap 'rm -f "$log"' EXIT

stamp() {
  local line
  while IFS= read -r line; do echo "$EPOCHREALTIME $line"; done
}

# A run that misses a limit fails, and its figures are wanted all the same.
RELEASE_AT=${RELEASE_AT:-45} "$home/tools/compare-main-job.sh" run --timeline "$@" 2>&1 |
  stamp | tee "$log" >&2 || true

tr -d , <"$log" | awk '
  function begin(name, time) { names[++steps] = name; starts[steps] = time }
  function larger(a, b) { return a > b ? a : b }
  BEGIN { begin("before", 0) }
  /\] +5 s: .*updates/ { zero = $1 - 5 }
  /matching the served map.s vertices$/ { begin("build", $1) }
  /letting the services fetch/ { begin("fetch", $1) }
  /carrying traffic over/ { begin("hand over", $1) }
  /switching$/ { begin("notice", $1) }
  /the new map is served/ { begin("switch", $1 - 2); begin("settle", $1 + 2) }
  /^[0-9.]+ Loaded / { begin("after", $1) }
  /^[0-9.]+ (freshness|acknowledgements|(origin|pair) lookups|PASS|FAIL|cores)|wrong|Cached the new/ {
    $1 = ""; totals = totals $0 "\n"
  }
  NF == 9 && $0 ~ /^[0-9. ]+$/ {
    for (step = steps; starts[step] > zero + $2 + 1; step--) continue
    seconds[step]++
    over[step] += $4 > 1000 || $5 > 100 || $7 > 20
    fresh[step] = larger(fresh[step], $4); ack[step] = larger(ack[step], $5)
    lookup[step] = larger(lookup[step], $7)
  }
  END {
    print "step       seconds  over a limit  worst p99: freshness    ack  lookup"
    for (step = 1; step <= steps; step++)
      printf "%-10s %7d %13d %21d %6d %7.1f\n", names[step], seconds[step], over[step], fresh[step], ack[step], lookup[step]
    printf "%s", totals
  }'

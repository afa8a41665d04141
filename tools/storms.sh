#!/usr/bin/env bash
# Measures the hardest traffic on a graph with shuffled ids and two far-reaching hubs. As with
# compare-main-job.sh, the servers are those of the current folder, and the driver is this script's.
#
#   tools/storms.sh prepare   builds, generates and loads, and writes a dump in a random order
#   tools/storms.sh storms    two services and 20 added edges: three surges, then a hub's shutdown
#   tools/storms.sh dump      speeds for half of the edges, beside the main job
#   tools/storms.sh outage    the same speeds, which all fall due while the cluster is down
#   tools/storms.sh pace      the nodes' cores with and without fresh lookups, and a lone closure
#
# Further arguments go to `meridian bench` for storms, and otherwise to `meridian traffic`.
# EDGES, PREPARED and PORT are as in that script. RATE is the main job's, 40000 by default.
set -euo pipefail
home=$(dirname "$(dirname "$(readlink -f "$0")")")
export PREPARED=${PREPARED:-$PWD/target/storms} SEED=7
port=${PORT:-7400}
url=http://127.0.0.1:$port

if [[ ${1:-} == prepare ]]; then
  GENERATE="--shuffle --far-hubs --hubs 2" "$home/tools/compare-main-job.sh" prepare
  awk '$1 == "a" && NR % 2 { print $2 "," $3 "," 20 + NR % 71 }' "$PREPARED/graph.gr" |
    shuf >"$PREPARED/dump.csv"
  exit
fi
[[ ${1:-} =~ ^(storms|dump|outage|pace)$ ]] || {
  echo "usage: ${0##*/} prepare | storms | dump | outage | pace" >&2
  exit 2
}

work=$(mktemp -d "${TMPDIR:-/var/tmp}/storms-XXXXXX")
children=()
finish() {
  kill "${children[@]}" 2>/dev/null || true
  cluster down
  rm -rf "$work"
}
trap finish EXIT

cluster() {
  ./blackboard cluster "$@" --cluster "$work/cluster" >/dev/null
}

# await FILE TEXT: the last child must write that.
await() {
  until grep -qs "$2" "$1"; do
    kill -0 "${children[-1]}"
    sleep 0.1
  done
}

serve() {
  local i
  for i in "$@"; do
    setsid ./meridian serve --cluster "$work/cluster" --port $((port + i)) >"$work/serve-$i" &
    children+=($!)
  done
  for i in "$@"; do await "$work/serve-$i" Serving; done
}

# Returns once the load has begun. It checks no answer, since others send traffic too.
start_bench() {
  "$home/meridian" bench --cluster "$work/cluster" "$PREPARED/graph.gr" --seed "$SEED" \
    --coords "$PREPARED/graph.co" --rate "${RATE:-40000}" --checks 0 --untouched --timeline \
    --url "$url" "$@" >"$work/report" 2>"$work/progress" &
  children+=($!)
  await "$work/progress" "Warming up"
}

end_bench() {
  wait "${children[-1]}" || true
  cat "$work/report"
}

# The times of some long routes. Without stale=ok, they include all that has been saved.
times() {
  local from
  for from in 1 3 5 7; do curl -s "$url/v1/route?from=$from&to=$((from + 1))&$1" || true; done |
    grep -o '"time":[0-9]*' | xargs || true
}

seconds_since() {
  awk -v now="$EPOCHREALTIME" -v start="$1" 'BEGIN { printf "%.1f", now - start }'
}

send_dump() {
  local start=$EPOCHREALTIME
  ./meridian traffic --url "$url" --speeds "$PREPARED/dump.csv" "$@"
  times wait_ms=600000 >/dev/null
  echo "The dump was fresh after $(seconds_since "$start") s"
}

storms() {
  serve 0 1
  start_bench --url "http://127.0.0.1:$((port + 1))" --warm-up 30 --seconds 26 \
    --surge-at 0 --surge-at 5 --surge-at 10 --shutdown-at 16 "$@"
  seq 20 | awk '{ print $1 "," $1 + 100 ",3600000" }' |
    curl -fs --data-binary @- "$url/v1/traffic" >/dev/null
  end_bench
}

dump() {
  serve 0
  start_bench --warm-up 25 --seconds 32
  sleep 28
  send_dump --ttl 3000 "$@" >"$work/dump"
  end_bench
  cat "$work/dump"
}

outage() {
  local loaded start ttl=${TTL:-25}
  serve 0
  loaded=$(times stale=ok)
  send_dump --ttl "$ttl" "$@"
  [[ $(times stale=ok) != "$loaded" ]]
  cluster down
  sleep "$ttl"
  start=$EPOCHREALTIME
  cluster up
  echo "The cluster was back after $(seconds_since "$start") s"
  start=$EPOCHREALTIME
  until [[ $(times stale=ok) == "$loaded" ]]; do sleep 0.1; done
  echo "The speeds were gone $(seconds_since "$start") s later"
}

node_ticks() {
  local file
  for file in "$work"/cluster/*.pid; do cat "/proc/$(<"$file")/stat"; done |
    awk '{ ticks += $14 + $15 } END { print ticks }'
}

# cores_during WHAT COMMAND...
cores_during() {
  local start=$EPOCHREALTIME before
  before=$(node_ticks)
  "${@:2}"
  awk -v ticks=$(($(node_ticks) - before)) -v seconds="$(seconds_since "$start")" -v what="$1" \
    'BEGIN { printf "The nodes took %.1f cores %s\n", ticks / 100 / seconds, what }'
}

pace() {
  local from to
  serve 0
  start_bench --warm-up 30 --seconds 33
  sleep 36
  cores_during "under the main job" sleep 12
  cores_during "with a tenth more lookups that are fresh" \
    "$home/tools/pace.py" fresh "$port" $((${RATE:-40000} / 8)) 12
  end_bench
  IFS=, read -r from to _ <"$PREPARED/dump.csv"
  "$home/tools/pace.py" closure "$port" "$from" "$to"
}

cp -a "$PREPARED/cluster" "$work"
sync -f "$work"
cluster up --port $((port + 20))
"$@"

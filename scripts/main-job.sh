#!/usr/bin/env bash
# The main job from nothing: generate, start a cluster, load, serve, measure, clean up.
# It notes memory and disk as it goes, and its last line is the verdict.
# Arguments go to `meridian bench`, such as --rate 40000 --seconds 60.
#
#   EDGES=50000000  NODES=3  SERVICES=1  PORT=7400   the size of things, and the first port
#   SEED            a fresh one by default
#   PARTITIONS      the loader's choice by default
#   GENERATE        more flags for `meridian generate`, such as --shuffle or --grid
#   GRAPH, COORDS   files to use in place of a generated graph
#   MAP=1           generate an OpenStreetMap map, on which --positions can be given
#   RELEASE_AT      load the graph again with --replace, on spare cores, this many seconds after the driver starts
#   NODES_NICE      the niceness of each node's session; by default 7 for three nodes
#   NODE_CORES      each node's cores once the graph is loaded; by default they share half of a large machine
#   SERVERS         another checkout or release, whose nodes, loader and services run
#   DRIVER          another checkout or release, whose `meridian bench` runs
#   SAVE_TO         only generate and load, and keep the result in this new folder
#   START_FROM      start from a copy of such a folder, with the settings that made it
#   TMPDIR          where the graph and the nodes' data go; it should be a real disk
set -euo pipefail
home=$(dirname "$(dirname "$(readlink -f "$0")")")
servers=${SERVERS:-$home}
driver=${DRIVER:-$home}
seed=${SEED:-$RANDOM}
nodes=${NODES:-3}
nice=${NODES_NICE:-$(awk "BEGIN { n = log(1.5 * $nodes) / log(1.25); printf \"%.0f\", (n < 19 ? n : 19) }")}
# A run sets all of a node's workers going at once, and lookups would then find no core free.
half=$((($(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN) + 2 * nodes - 1) / (2 * nodes)))
cores=${NODE_CORES:-$( ((half < 4)) || echo "$half")}
port=${PORT:-7400}
work=$(mktemp -d "${TMPDIR:-/var/tmp}/main-job-XXXXXX")
services=()
watcher=
release=

finish() {
  [[ -z $watcher ]] || kill "$watcher" 2>/dev/null || true
  [[ -z $release ]] || kill "$release" 2>/dev/null || true
  ((${#services[@]} == 0)) || kill "${services[@]}" 2>/dev/null || true
  [[ ! -d $work/cluster ]] || "$servers/blackboard" cluster down --cluster "$work/cluster" >&2
  [[ ! -e $work/report ]] || cat "$work/report"
  rm -rf "$work"
}
trap finish EXIT

# The most that any of some processes has resident, in MB.
largest() {
  ps -o rss= -p "$*" | awk '$1 > most { most = $1 } END { print int(most / 1024) }'
}

# Linux shares busy cores equally among sessions, and each node has its own. Three nodes would so
# outweigh a service that needs twice their cores. This gives them two thirds of its weight together, as
# CPU requests would in a deployment; see journal/sharing-the-cores.md. A step of niceness is 1.25 times.
weigh_nodes() {
  local file group
  for file in "$work"/cluster/*.pid; do
    group=/proc/$(<"$file")/autogroup
    [[ $(<"$group") == *" $nice" ]] || echo "$nice" >"$group"
  done 2>/dev/null
}

# Both files and processes may vanish while they are counted.
watch_room() {
  local second
  set +e
  for ((second = 0; ; second++)); do
    ((second % 30)) || echo "After $second s, in MB: a node $(largest "$(cat "$work"/cluster/*.pid | xargs)")," \
      "a service $(largest "${services[@]}"), all data $(du -sm "$work/cluster" 2>/dev/null | cut -f1)"
    weigh_nodes
    sleep 1
  done >&2
}

echo "Seed $seed, in $work" >&2
if [[ -n ${MAP:-} ]]; then
  [[ -n ${START_FROM:-} ]] ||
    "$home/meridian" generate --map --out "$work" --seed "$seed" --edges "${EDGES:-50000000}" >&2
  GRAPH=$work/map.osm.pbf
fi
if [[ -n ${GRAPH:-} ]]; then
  graph=("$GRAPH" ${COORDS:+--coords "$COORDS"})
  source=(--graph "${graph[@]}")
else
  graph=("$work/graph.gr" --coords "$work/graph.co")
  read -ra source <<<"--edges ${EDGES:-50000000} ${GENERATE:-}"
fi
if [[ -n ${START_FROM:-} ]]; then
  ln -s "$(readlink -f "$START_FROM")"/*.* "$work"
  cp -a "$START_FROM/cluster" "$work"
  # The nodes' syncs would otherwise wait for the copy to reach the disk.
  sync -f "$work"
else
  "$home/meridian" generate --out "$work" --seed "$seed" "${source[@]}" >&2
fi
up=("$servers/blackboard" cluster up --cluster "$work/cluster" --nodes "$nodes" --port $((port + 20)))
if [[ -z ${START_FROM:-} ]]; then
  "${up[@]}" >&2
  "$servers/meridian" load --cluster "$work/cluster" "${graph[@]}" --origins "$work/origins.csv" \
    ${PARTITIONS:+--partitions "$PARTITIONS"} >&2
  [[ -z $cores${SAVE_TO:-} ]] || "$servers/blackboard" cluster down --cluster "$work/cluster" >&2
fi
if [[ -n ${SAVE_TO:-} ]]; then
  mv -T "$work" "$SAVE_TO"
  exit
fi
[[ -z $cores${START_FROM:-} ]] || "${up[@]}" ${cores:+--cores "$cores"} >&2

urls=()
for ((i = 0; i < ${SERVICES:-1}; i++)); do
  # Linux shares the cores among sessions, and each node has its own. So would a deployed service.
  $(command -v setsid) "$servers/meridian" serve --cluster "$work/cluster" --port $((port + i)) >"$work/serve-$i" &
  services+=($!)
  urls+=(--url "http://127.0.0.1:$((port + i))")
  until [[ -s $work/serve-$i ]]; do
    kill -0 $! 2>/dev/null
    sleep 0.2
  done
done
watch_room &
watcher=$!
if [[ -n ${RELEASE_AT:-} ]]; then
  # The loader would have a machine of its own. Its niceness counts only within its session.
  (sleep "$RELEASE_AT" &&
    exec setsid nice -n 19 sh -c 'echo 19 >/proc/self/autogroup; exec "$@"' loader \
      "$servers/meridian" load --cluster "$work/cluster" --replace "${graph[@]}") >&2 &
  release=$!
fi
# The driver restarts a node that it killed with the launcher in blackboard.home.
[[ $servers -ef $driver ]] || export BLACKBOARD_JAVA_OPTS="${BLACKBOARD_JAVA_OPTS:-} -Dblackboard.home=$servers"
"$driver/meridian" bench --cluster "$work/cluster" "${graph[@]}" --seed "$seed" "${urls[@]}" "$@" \
  >"$work/report"
[[ -z $release ]] || wait "$release"

#!/usr/bin/env bash
# Meridian with every update at the hub, while `blackboard chaos` injects a fault every 10 s.
# It fails if an answer is wrong or a node does not recover. Limits of time are bound to be missed.
# Arguments go to `meridian bench`, such as --timeline.
#
#   SECONDS_OF_FAULTS=1200  RATE=5000  FAULTS=kill,pause,wipe,double,outage,crash
#   and the variables of main-job.sh, with EDGES=1000000
set -euo pipefail
scripts=$(dirname "$(readlink -f "$0")")
seconds=${SECONDS_OF_FAULTS:-1200}
warm_up=10
TMPDIR=$(mktemp -d "${TMPDIR:-/var/tmp}/chaos-XXXXXX")
export TMPDIR EDGES=${EDGES:-1000000}
trap 'rm -rf "$TMPDIR"' EXIT

storms=()
for ((second = 0; second < seconds; second += 5)); do
  storms+=(--storm-at "$second")
done
# The load outlasts the faults, so that the last answers come from a healed cluster.
"$scripts/main-job.sh" --rate "${RATE:-5000}" --warm-up "$warm_up" --seconds $((seconds + 30)) \
  "${storms[@]}" "$@" &
job=$!
until compgen -G "$TMPDIR/main-job-*/report" >/dev/null; do
  kill -0 "$job"
  sleep 0.2
done
sleep "$warm_up"

status=0
"$scripts/../blackboard" chaos --cluster "$TMPDIR"/main-job-*/cluster --seconds "$seconds" --every 10 \
  --faults "${FAULTS:-kill,pause,wipe,double,outage,crash}" || status=$?
missed_a_limit=3
wait "$job" || (($? == missed_a_limit)) || status=1
exit "$status"

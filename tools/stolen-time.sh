#!/usr/bin/env bash
# Measures what one machine of six costs Meridian if it loses 36% of its time, or stops for 2 s.
# It prints the delays in ms (count, failed, p50, p99, p99.9, worst) of each phase. It needs 16 cores.
#
#   stolen-time.sh [BIN]      a checkout or a release's bin folder; by default, this checkout
#   EDGES=20000000  RATE=80000  SECONDS_EACH=30  PORT=7100
set -euo pipefail
self=$(readlink -f "$0")
export BIN=${BIN:-${1:-${self%/*}/..}} PORT=${PORT:-7100}
graph=generated:${EDGES:-20000000}:7
url=http://127.0.0.1:$((PORT + 20))

# The nodes take the first twelve cores.
meridian() {
  local cores
  cores=$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[-4:], sep=",")')
  BLACKBOARD_JAVA_OPTS=-Xmx6g exec taskset -c "$cores" "$BIN/meridian" "$@"
}

# measure NAME WARM_UP SECONDS [FLAGS]
measure() {
  (meridian bench "$graph" --seed 7 --url "$url" --rate "${RATE:-80000}" --lookups 2000 \
    --warm-up "$2" --seconds "$3" --checks 0 --untouched "${@:4}" 2>"$WORK/errors") >"$WORK/report" || true
  grep -E '^(freshness|acknowledgements) ' "$WORK/report" | sed "s/^/$1 /" || cat "$WORK/errors"
}

case ${PHASE:-} in
  sound)
    "$BIN/meridian" load "$graph" --partitions 24 >/dev/null 2>"$WORK/errors" || cat "$WORK/errors"
    meridian serve --port $((PORT + 20)) >"$WORK/serve" 2>&1 &
    echo $! >"$WORK/service"
    until curl -sf -o /dev/null "$url/ready"; do kill -0 $! && sleep 0.5 || exit 1; done
    measure "sound  " 25 "${SECONDS_EACH:-30}"
    read -r _ victim _ <<<"$NOISY_PIDS"
    # The driver takes some seconds to get ready, and the stop must fall among the measured ones.
    (sleep 38 && kill -STOP "$victim" && sleep 2 && kill -CONT "$victim") &
    measure stopped 3 15 --start-at "$(date -u -d '+30 seconds' +%FT%TZ)"
    ;;
  stolen) measure "stolen " 10 "${SECONDS_EACH:-30}" ;;
  *)
    WORK=$(mktemp -d)
    export WORK
    trap '[[ ! -e $WORK/service ]] || kill "$(<"$WORK/service")"; rm -rf "$WORK"' EXIT
    "${self%/*}/noisy.py" "$BIN" --nodes 6 --cores 2 --heap 4g --steal 0 --stuck 0.36 --port "$PORT" \
      --logs "$WORK/logs" --first "PHASE=sound '$self'" -- env PHASE=stolen "$self"
    echo "verdicts of slowness: $(cat "$WORK"/logs/* | grep -c 'node is slow' || true)"
    ;;
esac

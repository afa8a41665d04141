#!/usr/bin/env bash
# A paged scan must last a minute after each page, and a fault may cause only 429 or 503. Here a
# reader turns a page every few seconds while the three nodes are restarted one at a time, each
# only once the cluster is healthy again. It may pass by chance.
bin=$(cd "${1:?the folder of the commands}" && pwd) || exit 2
PORT=${PORT:-7300}
for j in "${JAVA_HOME:-}" /usr/lib/jvm/*; do grep -qs 'JAVA_VERSION="2[5-9]' "$j/release" && export JAVA_HOME=$j && break; done
work=$(mktemp -d)
cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache BLACKBOARD_JAVA_OPTS=-Xmx256m
trap '"$bin/blackboard" cluster down --cluster "$work/c" >/dev/null 2>&1; cd /; rm -rf "$work"' EXIT
cat >Rows.java <<'J'
import blackboard.api.*;
public class Rows implements Program {
  public record Row(long id) {}
  public void define(Rules rules) { rules.table(Row.class, rules.hashed(Long.class), Row::id); }
}
J
"$bin/blackboard" cluster up --cluster c --nodes 3 --port "$PORT" --memory 400 --cores 2 >/dev/null || exit 2
"$bin/blackboard" deploy --cluster c --space s --partitions 3 Rows.java >/dev/null || exit 2
url() { echo "http://127.0.0.1:$((PORT + 2 * $1 - 1))"; }
curl -sf -m 20 "$(url 1)/v1/spaces/s/tuples/Row" -d "$(jq -nc '[range(1000) | {id: .}]')" >/dev/null || exit 2
next='/v1/spaces/s/tuples/Row?page_size=1'
last=$SECONDS
pages=0
turn() {
  code=$(curl -s -m 20 -o page -w '%{http_code}' "$(url "$1")$next")
  case $code in
    200)
      next=$(jq -r '.next | sub("^http://[^/]*"; "")' page)
      last=$SECONDS
      pages=$((pages + 1))
      ;;
    429 | 503 | 000) ;;
    *)
      ((SECONDS - last < 55)) || exit 2
      echo "BUG: page $((pages + 1)) got $code, $((SECONDS - last)) s after the one before: $(cat page)"
      exit 1
      ;;
  esac
}
turn 1
((pages == 1)) || exit 2
for node in 1 2 3; do
  other=$((node % 3 + 1))
  until "$bin/blackboard" cluster can-stop --cluster c "$node" >/dev/null 2>&1; do
    ((SECONDS < 160)) || exit 2
    turn $other
  done
  turn $other
  if [ "${CONTROL:-0}" != 1 ]; then
    pid=$(grep -o '^[0-9]*' "c/node-$node.pid" | head -1)
    kill "$pid" || exit 2
    while curl -s -m 2 "$(url $node)/health" >/dev/null; do
      ((SECONDS < 160)) || exit 2
      sleep .2
    done
    sleep 1
    turn $other
    "$bin/blackboard" cluster up --cluster c >/dev/null || exit 2
  else sleep 8; fi
  until curl -s -m 8 "$(url $other)/v1/cluster" | jq -e .healthy >/dev/null; do
    ((SECONDS < 160)) || exit 2
    turn $other
    sleep .5
  done
  for i in $( # Other readers make newer versions, as in any space that is in use.
    seq 12
  ); do
    curl -sf -m 9 "$(url $other)/v1/spaces/s/tuples/Row" -d "[{\"id\":-$i}]"
    curl -sf -m 9 "$(url $other)/v1/spaces/s/tuples/Row/count"
    sleep .3
  done >/dev/null
  turn $other
done
echo "ok: $pages pages"

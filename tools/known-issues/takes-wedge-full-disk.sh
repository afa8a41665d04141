#!/usr/bin/env bash
# Needs root, for a small tmpfs in a mount namespace of its own. Clients fill the disk until
# writes get `full`, and then four of them take the tuples out again, under idempotency keys.
# Takes may be refused, but the space must then still be read and dropped. CONTROL=1 removes the
# rows by key in place of taking them; KEYLESS=1 takes without keys. The three nodes share the
# disk; NODES=1 gives it to one. LINGER=S waits, restarts the nodes and tries again. It may pass
# by chance.
[ -n "${INSIDE:-}" ] || {
  unshare -m true || exit 2
  INSIDE=1 exec unshare -m bash "$0" "$@"
}
set -u
bin=$(cd "${1:?usage: $0 FOLDER_WITH_THE_COMMANDS}" && pwd) || exit 2
PATH=$bin:$PATH
work=$(mktemp -d) && cd "$work" || exit 2
P=${PORT:-28400}
export BLACKBOARD_JAVA_OPTS=${BLACKBOARD_JAVA_OPTS:--Xmx400m}
unset BLACKBOARD_CLUSTER BLACKBOARD_SPACE BLACKBOARD_CREDENTIALS
# shellcheck disable=SC2317,SC2329
finish() {
  for f in "$work"/*/node-*.pid; do p=$(cat "$f") && grep -qF "$work" "/proc/$p/cmdline" && kill -9 "$p"; done
  wait
  cd /
  umount -l "$work/c"
  [ -n "${KEEP:-}" ] || rm -rf "$work"
} >/dev/null 2>&1
trap finish EXIT
fail() {
  echo "harness: $*" >&2
  exit 2
}
export BLACKBOARD_CLUSTER=$work/c
mkdir c
mount -t tmpfs -o size=400m small c || fail "no small disk"
cat >Files.java <<'J'
import blackboard.api.*;
public class Files implements Program {
  record Job(long id, String text) {}
  public void define(Rules r) { r.table(Job.class, r.hashed(Long.class), Job::id); }
}
J
blackboard cluster up --nodes "${NODES:-3}" --port "$P" --memory 1000 --cores 2 || fail "no cluster"
blackboard deploy --space s Files.java || fail "no space"
python3 - $((P + 1)) <<'Y'
import http.client, json, os, sys, threading, time
def post(path, body=None, key=None, method='POST'):
    c = http.client.HTTPConnection('127.0.0.1', int(sys.argv[1]), timeout=10)
    try:
        c.request(method, '/v1/spaces/s/tuples/Job' + path, body and json.dumps(body), {'Idempotency-Key': key} if key else {})
        r = c.getresponse(); return r.status, json.load(r)
    except OSError as e: return 0, str(e)
def free(): s = os.statvfs('c'); return s.f_bavail * s.f_frsize >> 20
saved = refused = 0
while refused < 4 and saved < 50000:
    s, d = post('', [dict(id=saved + i, text='x' * 20000) for i in range(20)], f'w{saved}')
    if s == 200: saved += 20; refused = 0
    else: refused += 1; time.sleep(.4)
print('saved', saved, 'and then:', d, '| MiB free:', free())
if 'disk' not in str(d): sys.exit(2)
got = set(); last = [time.time(), '']; end = time.time() + 900
def taker(me):
    n = 0
    if os.environ.get('CONTROL'):
        for i in range(me, saved, 4):
            if post(f'?id={i}', method='DELETE')[0] != 200: return
            got.add(i)
        return
    while time.time() < min(last[0] + 12, end):
        s, d = post('/take?max_tuples=100', None, None if os.environ.get('KEYLESS') else f't{me}-{n}')
        if s != 200: last[1] = d; time.sleep(.3); continue
        if not d['tuples']: return
        got.update(t['id'] for t in d['tuples']); n += 1; last[0] = time.time()
ts = [threading.Thread(target=taker, args=(i,)) for i in range(4)]
for t in ts: t.start()
for t in ts: t.join()
print('took', len(got), '| MiB free:', free(), '| last error:', last[1])
Y
[ $? != 2 ] || fail "the disk did not fill"
blackboard cluster status | tail -n 3
[ -z "${LINGER:-}" ] || {
  sleep "$LINGER"
  blackboard cluster down
  timeout 20 blackboard cluster up
}
blackboard count --space s --timeout 10 Job || {
  du -ch c/node-1/log-* | tail -n 1
  [ -z "${LINGER:-}" ] || blackboard drop --space s
  exit 1
}
blackboard drop --space s || exit 1

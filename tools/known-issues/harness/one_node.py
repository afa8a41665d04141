# flake8: noqa: E501
"""Starts one node of a release, and talks to it over HTTP."""

import http.client
import json
import os
import shutil
import subprocess as sp
import sys
import tempfile
import time
import traceback


BIN = os.path.abspath(sys.argv[1])
PORT = int(os.environ.get("PORT", 22600))
CONTROL = os.environ.get("CONTROL") == "1"
ENV = dict(
    os.environ,
    BLACKBOARD_JAVA_OPTS="-Xmx1200m -XX:TieredStopAtLevel=1",
    BLACKBOARD_CLUSTER=f"127.0.0.1:{PORT}",
)
started = []


def call(method, path, body=None, key=None):
    c = http.client.HTTPConnection("127.0.0.1", PORT + 1, timeout=90)
    try:
        c.request(
            method,
            path if path[0] == "/" else "/v1/spaces/" + path,
            body if body is None or isinstance(body, str) else json.dumps(body),
            {"Idempotency-Key": key} if key else {},
        )
        r = c.getresponse()
        t = r.read()
        return r.status, json.loads(t) if t else None
    finally:
        c.close()


def ok(*a, **k):
    s, r = call(*a, **k)
    if s // 100 != 2:
        raise RuntimeError(f"{a[:2]}: {s} {r}")
    return r


def node():
    p = sp.Popen(
        [
            f"{BIN}/blackboard",
            "node",
            "--data",
            "n0",
            "--listen",
            f"127.0.0.1:{PORT}",
            "--http",
            f"127.0.0.1:{PORT + 1}",
            "--cores",
            "4",
            "--create",
        ],
        env=ENV,
        stdout=open("node.log", "a"),
        stderr=sp.STDOUT,
    )
    started.append(p)
    for _ in range(600):
        try:
            if call("GET", "/ready")[0] == 200:
                return p
        except Exception:
            pass
        time.sleep(0.1)
    raise RuntimeError("the node did not start")


def deploy(space, records, body, partitions=None):
    return ok(
        "PUT",
        f"{space}?source=P.java" + (f"&partitions={partitions}" if partitions else ""),
        "import blackboard.api.*; import java.time.*; import java.util.*;\npublic class P implements Program {\n%s\npublic void define(Rules rules) { var ids = rules.hashed(Long.class);\n%s\n}}"
        % (records, body),
    )


def write(s, t, rows):
    return ok("POST", f"{s}/tuples/{t}", rows)


def read(s, t, q=""):
    rows, path = [], f"{s}/tuples/{t}?{q}"
    for _ in range(2000):
        r = ok("GET", path)
        rows += r["tuples"]
        path = r.get("next") and r["next"][r["next"].index("/v1/") :]
        if not path:
            return rows
    raise RuntimeError("too many pages")


def judge(main):
    """Exits with 1 if main returns true, 0 if false, and 2 if it throws."""
    work = tempfile.mkdtemp()
    os.chdir(work)
    try:
        verdict = 1 if main() else 0
    except BaseException:
        traceback.print_exc()
        verdict = 2
    for p in started:
        p.kill()
        p.wait()
    os.chdir("/")
    shutil.rmtree(work, ignore_errors=True)
    print("verdict", verdict, flush=True)
    os._exit(verdict)


def parked(s):
    return ok("GET", f"{s}/parked?max_tasks=1000")["tasks"]

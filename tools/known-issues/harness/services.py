# flake8: noqa: E501,E741
"""Starts nodes and services of a release as separate processes, and talks to them over HTTP."""

import http.client
import json
import os
import random
import shutil
import signal
import subprocess as sp
import sys
import tempfile
import time
import traceback


BIN = os.path.abspath(sys.argv[1])
PORT = int(os.environ.get("PORT", 22200))
CONTROL = os.environ.get("CONTROL") == "1"
started, T0 = [], time.time()


def say(*words):
    print("%6.1f" % (time.time() - T0), *words, flush=True)


def address(i=0):
    return f"127.0.0.1:{PORT + 2 * i}"


def start(log, *words, mb=500, jit=1):
    env = dict(
        os.environ,
        BLACKBOARD_JAVA_OPTS=f"-Xmx{mb}m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel={jit}",
    )
    out = sp.PIPE if log is None else open(log, "a")
    p = sp.Popen(
        [os.path.join(BIN, words[0]), *map(str, words[1:])],
        env=env,
        stdin=sp.DEVNULL,
        stdout=out,
        stderr=sp.STDOUT,
        text=True,
    )
    started.append(p)
    return p


def command(*words, must=True, timeout=150):
    p = start(None, *words, mb=800)
    said = p.communicate(timeout=timeout)[0]
    said = "\n".join(l for l in said.splitlines() if "incubator" not in l)
    if must and p.returncode:
        raise RuntimeError(f"{words}: {said}")
    return p.returncode, said


def node(i=0, join=None, again=False, mb=700, program="blackboard", jit=1):
    how = ["--join", address(join)] if join is not None else [] if again else ["--create"]
    return start(
        f"node{i}.log",
        program,
        "node",
        "--data",
        f"n{i}",
        "--listen",
        address(i),
        "--http",
        f"127.0.0.1:{PORT + 2 * i + 1}",
        "--cores",
        2,
        *how,
        mb=mb,
        jit=jit,
    )


def load(*words, at=0, **more):
    return command("meridian", "load", "--cluster", address(at), *words, **more)


def call(service, path, body=None, method=None, key=None, timeout=40):
    c = http.client.HTTPConnection("127.0.0.1", PORT + 40 + service, timeout=timeout)
    try:
        c.request(
            method or ("GET" if body is None else "POST"),
            path,
            body,
            {"Idempotency-Key": key} if key else {},
        )
        r = c.getresponse()
        return r.status, json.loads(r.read())
    except (OSError, http.client.HTTPException):
        return 0, None
    finally:
        c.close()


def ok(*words, **more):
    status, reply = call(*words, **more)
    if status != 200:
        raise RuntimeError(f"{words}: {status} {reply}")
    return reply


def serve(service, *words, cluster=None, wait=True):
    p = start(
        f"service{service}.log",
        "meridian",
        "serve",
        "--cluster",
        cluster or address(),
        "--port",
        PORT + 40 + service,
        "--warm-up",
        1,
        "--threads",
        2,
        *words,
    )
    if wait:
        ready(service)
    return p


def ready(service):
    for _ in range(400):
        if call(service, "/ready")[0] == 200:
            return
        time.sleep(0.2)
    raise RuntimeError("the service did not get ready")


def traffic(service, query=""):
    rows, path = {}, "/v1/traffic" + query
    for _ in range(1000):
        page = ok(service, path)
        rows.update({(a, b): w for a, b, w in page["rows"]})
        path = page.get("next")
        if not path:
            return rows


def grid(name, side, seed=1, drop=0):
    """Writes NAME.gr and NAME.co, a square grid with about 100 m between neighbours, and returns its edges."""
    r = random.Random(seed)
    ends = [(v, v + 1) for v in range(1, side * side) if v % side] + [
        (v, v + side) for v in range(1, side * side - side + 1)
    ]
    edges = {
        (a, b): r.randrange(5000, 9000)
        for x, y in ends
        for a, b in ((x, y), (y, x))
        if r.random() >= drop
    }
    with open(name + ".gr", "w") as f:
        f.write(f"p sp {side * side} {len(edges)}\n")
        f.writelines(f"a {a} {b} {w}\n" for (a, b), w in edges.items())
    with open(name + ".co", "w") as f:
        f.write(f"p aux sp co {side * side}\n")
        f.writelines(
            f"v {v + 1} {7000000 + v % side * 1270} {45000000 + v // side * 900}\n"
            for v in range(side * side)
        )
    return edges


def at_node(path, body=None, i=0):
    return ok(2 * i - 39, "/v1/spaces/meridian" + path, body and json.dumps(body))


def healthy(count):
    for _ in range(40):
        code, said = command("blackboard", "cluster", "status", "--cluster", address(), must=False)
        if (
            code == 0
            and "not healthy" not in said
            and all(address(i) in said for i in range(count))
        ):
            return said
        time.sleep(1)
    raise RuntimeError("the cluster did not get healthy: " + said)


def names():
    """The index's name for each vertex id, from the stored tuples."""
    return {
        int(v): int(p["cell"]) << 22 | i
        for p in at_node("/tuples/Places?page_size=10000")["tuples"]
        for i, v in enumerate(p["ids"])
    }


def change(cell, tails, heads, weights):
    return {
        "cell": cell,
        "edit": {"@type": "Traffic", "from": tails, "to": heads, "weights": weights},
        "feed": False,
        "carried": False,
    }


def judge(main):
    """Exits with 1 if main returns true, 0 if false, and 2 if it throws."""
    work = tempfile.mkdtemp()
    os.chdir(work)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        verdict = 1 if main() else 0
    except BaseException:
        traceback.print_exc()
        verdict = 2
    for p in started:
        p.kill()
        p.wait()
    os.chdir("/")
    if not os.environ.get("KEEP"):
        shutil.rmtree(work, ignore_errors=True)
    say("verdict", verdict)
    os._exit(verdict)

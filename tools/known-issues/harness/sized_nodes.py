"""Starts nodes with given heaps, and talks to them over HTTP."""

import json
import os
import shutil
import subprocess as sp
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor


BIN = os.path.abspath(sys.argv[1])
PORT = int(os.environ.get("PORT", 21000))
CONTROL = os.environ.get("CONTROL") == "1"
work = tempfile.mkdtemp()
nodes = {}
web = urllib.request.build_opener(urllib.request.ProxyHandler({}))
pool = ThreadPoolExecutor(16)


def address(i, http=0):
    return "127.0.0.1:%d" % (PORT + 2 * i + http)


def start(i, heap, *more):
    env = dict(os.environ, BLACKBOARD_JAVA_OPTS="-Xmx%s -XX:ActiveProcessorCount=2" % heap)
    nodes[i] = sp.Popen(
        [
            BIN + "/blackboard",
            "node",
            "--data",
            "%s/n%d" % (work, i),
            "--cores",
            "2",
            "--listen",
            address(i),
            "--http",
            address(i, 1),
            *more,
        ],
        env=env,
        stdin=sp.DEVNULL,
        stdout=open("%s/n%d.log" % (work, i), "a"),
        stderr=sp.STDOUT,
    )


def call(method, path, body=b"", i=0):
    data = body if isinstance(body, bytes) else json.dumps(body).encode()
    try:
        reply = web.open(
            urllib.request.Request("http://" + address(i, 1) + path, data or None, method=method),
            timeout=60,
        )
    except urllib.error.HTTPError as e:
        reply = e
    except OSError as e:
        return 0, {"error": str(e)}
    return reply.status, json.load(reply)


def ok(*a, **k):
    status, reply = call(*a, **k)
    assert status == 200, (a[:2], status, reply)
    return reply


def until(test, seconds=60):
    end = time.time() + seconds
    while not test():
        assert time.time() < end, "timed out"
        time.sleep(0.2)


def judge(attempt):
    try:
        code = attempt()
    except Exception:
        traceback.print_exc()
        code = 2
    finally:
        for p in nodes.values():
            p.kill()
            p.wait()
        shutil.rmtree(work)
    print(["RIGHT", "BUG", "CANNOT TELL"][code])
    sys.exit(code)


JOIN = ",".join(map(address, range(3)))


def cli(*a):
    return sp.run(
        [BIN + "/blackboard", *a, "--cluster", JOIN],
        env=dict(os.environ, BLACKBOARD_JAVA_OPTS="-Xmx700m"),
        stdin=sp.DEVNULL,
        capture_output=True,
        text=True,
        timeout=120,
    )


def healthy():
    until(
        lambda: call("GET", "/v1/cluster")[1].get("healthy")
        and all(call("GET", "/ready", i=i)[0] == 200 for i in nodes)
    )


def cluster(*heaps):
    for i, heap in enumerate(heaps):
        start(i, heap, "--join", JOIN)
    until(lambda: cli("cluster", "create").returncode == 0)
    healthy()


def dead():
    return {
        i: [x.strip() for x in open("%s/n%d.log" % (work, i)) if "Error" in x or "Exception" in x][
            :1
        ]
        for i, p in nodes.items()
        if p.poll() is not None
    }

# flake8: noqa: E501,E741
"""Starts nodes, a service and a broker on small heaps, and tells whether a load ended them."""

import glob
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback


BIN = os.path.abspath(sys.argv[1])
PORT = int(os.environ.get("PORT", 23400))
CONTROL = os.environ.get("CONTROL") == "1"
WORK = tempfile.mkdtemp()
os.chdir(WORK)
PROCS = []
NODES = {}
T0 = time.time()


def env(name, default):
    return type(default)(os.environ.get(name, default))


def say(*words):
    print("%5.1f" % (time.time() - T0), *words, flush=True)


def end(code, *words):
    say(*words)
    for p in PROCS:
        if p.poll() is None:
            p.kill()
    for p in PROCS:
        p.wait()
    if os.environ.get("KEEP"):
        say("kept", WORK)
    else:
        shutil.rmtree(WORK, ignore_errors=True)
    os._exit(code)


sys.excepthook = lambda *e: (traceback.print_exception(*e), end(2, "the harness failed"))
for s in (signal.SIGTERM, signal.SIGINT):
    signal.signal(s, lambda *_: end(2, "interrupted"))


def spawn(args, log, heap, more=""):
    p = subprocess.Popen(
        args,
        stdout=open(log, "a"),
        stderr=subprocess.STDOUT,
        stdin=subprocess.DEVNULL,
        env={
            **os.environ,
            "BLACKBOARD_JAVA_OPTS": f"-Xmx{heap}m -XX:ActiveProcessorCount=2 {more}",
        },
    )
    PROCS.append(p)
    return p


def call(n, method, path, body=None, headers={}, timeout=30, port=None):
    """(status, JSON or text); status 0 if there was no reply."""
    c = http.client.HTTPConnection("127.0.0.1", port or PORT + 2 * n + 1, timeout=timeout)
    try:
        c.request(
            method,
            path,
            body
            if isinstance(body, (str, bytes, type(None)))
            else json.dumps(body, separators=(",", ":")),
            headers,
        )
        r = c.getresponse()
        text = r.read()
        try:
            return r.status, json.loads(text)
        except ValueError:
            return r.status, text.decode(errors="replace")
    except (OSError, http.client.HTTPException) as e:
        return 0, repr(e)
    finally:
        c.close()


def start(n, heap):
    join = (
        ["--create"]
        if n == 0 and not os.path.exists("n0")
        else ["--join", ",".join(f"127.0.0.1:{PORT + 2 * i}" for i in range(3) if i != n)]
    )
    NODES[n] = spawn(
        [
            BIN + "/blackboard",
            "node",
            "--data",
            f"n{n}",
            "--listen",
            f"127.0.0.1:{PORT + 2 * n}",
            "--http",
            f"127.0.0.1:{PORT + 2 * n + 1}",
            "--cores",
            "2",
        ]
        + join,
        f"n{n}.log",
        heap,
        env("NODE_OPTS", ""),
    )


def until(seconds, test, pause=0.3):
    limit = time.time() + seconds
    while time.time() < limit:
        if test():
            return True
        time.sleep(pause)
    return False


def healthy(count=3):
    s, c = call(0, "GET", "/v1/cluster", timeout=8)
    return s == 200 and c["healthy"] and len(c["nodes"]) == count


def run(tool, *args, heap=512, timeout=120, stdin=None):
    try:
        r = subprocess.run(
            [BIN + "/" + tool, *args],
            capture_output=True,
            text=True,
            timeout=timeout,
            input=stdin,
            env={
                **os.environ,
                "BLACKBOARD_JAVA_OPTS": f"-Xmx{heap}m -XX:ActiveProcessorCount=2",
                "BLACKBOARD_CLUSTER": ",".join(f"127.0.0.1:{PORT + 2 * i}" for i in NODES),
            },
        )
        return r.returncode, (r.stdout + r.stderr).strip()
    except subprocess.TimeoutExpired:
        return 124, "timed out"


def deploy(space, name, source, partitions=None):
    os.makedirs(space, exist_ok=True)
    open(f"{space}/{name}.java", "w").write(source)
    code, out = run(
        "blackboard",
        "deploy",
        "--space",
        space,
        *(["--partitions", str(partitions)] if partitions else []),
        f"{space}/{name}.java",
    )
    code == 0 or end(2, "deploy failed:", out)
    until(60, lambda: healthy(len(NODES))) or end(2, "not healthy after the deploy")


def dead():
    return [n for n, p in NODES.items() if p.poll() is not None]


def last_words(n):
    lines = open(f"n{n}.log", errors="replace").read().splitlines()
    at = [i for i, l in enumerate(lines) if "stopping" in l or "OutOfMemory" in l]
    return " | ".join(
        l.strip()[:160]
        for l in (lines[at[-1] - 1 : at[-1] + env("LINES_SHOWN", 3)] if at else lines[-3:])
    )


def report():
    for n in dead():
        say(f"node {n + 1} exited with {NODES[n].returncode}:", last_words(n))


def memory(n):
    s, text = call(n, "GET", "/metrics", timeout=5)
    return (
        {
            l.split()[0]
            .replace("blackboard_", "")
            .replace("memory_bytes", ""): int(float(l.split()[1]))
            >> 20
            for l in text.splitlines()
            if l.startswith(("blackboard_memory_bytes", "blackboard_heap_bytes"))
        }
        if s == 200
        else s
    )


def short(x):
    return str(x)[:260]


def restarts(heap, seconds=None, works=None):
    """Starts the dead nodes again, as a supervisor would, and says how often they die again and whether the cluster recovers."""
    limit = time.time() + (seconds or env("SUPERVISE", 45))
    deaths = -len(dead())
    good = 0
    while time.time() < limit and good < 8:
        for n in dead():
            deaths += 1
            start(n, heap)
        time.sleep(1)
        good = good + 1 if not dead() and healthy(len(NODES)) and (works is None or works()) else 0
    say(
        f"under a supervisor: {deaths + len(dead())} more deaths;",
        "recovered" if good >= 8 else "NOT recovered",
    )


def serve(heap, *options):
    p = spawn(
        [
            BIN + "/meridian",
            "serve",
            "--cluster",
            ",".join(f"127.0.0.1:{PORT + 2 * i}" for i in NODES),
            "--port",
            str(PORT + 19),
            "--warm-up",
            "1",
            *options,
        ],
        "service.log",
        heap,
    )
    until(90, lambda: p.poll() is not None or ask("GET", "/ready")[0] == 200) or end(
        2, "the service did not start"
    )
    return p


def ask(method, path, body=None, timeout=30):
    return call(0, method, path, body, timeout=timeout, port=PORT + 19)


def write(space, kind, tuples, n=0):
    """Writes under a key, and repeats after 429 or 503, as the manual says."""
    key = {"Idempotency-Key": os.urandom(8).hex()}
    last = []
    until(
        60,
        lambda: last.append(call(n, "POST", f"/v1/spaces/{space}/tuples/{kind}", tuples, key))
        or last[-1][0] == 200,
    ) or end(2, "a write failed:", short(last[-1]))


def out_of_memory(log):
    text = open(log, errors="replace").read()
    return "OutOfMemoryError" in text or "out of memory" in text


def judge_nodes():
    """Ends the script if a node has ended."""
    time.sleep(4)
    report()
    if dead():
        end(1 if any(out_of_memory(f"n{n}.log") for n in dead()) else 2, "BUG: a node ended")


def must(*command):
    r = subprocess.run([str(c) for c in command], capture_output=True, text=True, timeout=240)
    r.returncode == 0 or end(2, "failed:", (r.stdout + r.stderr)[-800:])


WITNESSES = []  # all that there were after each node's start


def outgrown(small):
    """Two nodes of 500 MB and a third of this size, with 170 MB of rows. Gives the heaps."""
    heaps = [500, 500, small]
    for n in range(3):
        start(n, heaps[n])
        until(60, lambda: call(n, "GET", "/ready")[0] == 200) or end(2, "a node did not start")
        WITNESSES.append(set(glob.glob("/dev/shm/blackboard-*/*")))
    until(60, healthy) or end(2, "the cluster did not form")
    deploy(
        "s",
        "P",
        """import blackboard.api.*;
public class P implements Program {
  record Doc(long id, String text) {}
  public void define(Rules r) { r.table(Doc.class, r.hashed(Long.class), Doc::id); }
}""",
    )
    for i in range(170):
        write("s", "Doc", [{"id": 100 * i + j, "text": "x" * 10000} for j in range(100)])
    dead() and end(2, "a node ended before the trigger")
    say([n["state"] for n in call(0, "GET", "/v1/cluster")[1]["nodes"]])
    return heaps


def kill(*nodes):
    for n in nodes:
        NODES[n].kill()
    for n in nodes:
        NODES[n].wait()


def has_all():
    return call(0, "GET", "/v1/spaces/s/tuples/Doc/count", timeout=3) == (200, {"count": 17000})

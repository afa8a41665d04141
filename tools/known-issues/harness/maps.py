# flake8: noqa: E501,E741
"""Starts a node and a service of a release as separate processes, writes small maps, and asks over HTTP."""

import http.client
import json
import os
import shutil
import signal
import subprocess as sp
import sys
import tempfile
import time
import traceback


BIN = os.path.abspath(sys.argv[1])
PORT = int(os.environ.get("PORT", 22400))
CONTROL = os.environ.get("CONTROL") == "1"
started, T0 = [], time.time()


def say(*words):
    print("%6.1f" % (time.time() - T0), *words, flush=True)


def start(log, *words, mb=600):
    env = dict(
        os.environ,
        BLACKBOARD_JAVA_OPTS=f"-Xmx{mb}m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1",
    )
    out = sp.PIPE if log is None else open(log, "a")
    started.append(
        sp.Popen(
            [f"{BIN}/{words[0]}", *map(str, words[1:])],
            env=env,
            stdin=sp.DEVNULL,
            stdout=out,
            stderr=sp.STDOUT,
            text=True,
        )
    )
    return started[-1]


def node(mb=800, options=()):
    return start(
        "node.log",
        "blackboard",
        "node",
        "--data",
        "n0",
        "--listen",
        f"127.0.0.1:{PORT}",
        "--cores",
        2,
        "--create",
        *options,
        mb=mb,
    )


def load(*words, must=True):
    p = start(None, "meridian", "load", "--cluster", f"127.0.0.1:{PORT}", *words, mb=1000)
    said = p.communicate(timeout=300)[0]
    said = "\n".join(l for l in said.splitlines() if "incubator" not in l)
    if must and p.returncode:
        raise RuntimeError(f"{words}: {said}")
    return p.returncode, said


def call(path, body=None, method=None, at=0):
    c = http.client.HTTPConnection("127.0.0.1", PORT + 40 + at, timeout=60)
    if body is not None and not isinstance(body, str):
        body = json.dumps(body)
    try:
        c.request(method or ("GET" if body is None else "POST"), path, body)
        r = c.getresponse()
        return r.status, json.loads(r.read())
    except (OSError, http.client.HTTPException):
        return 0, None
    finally:
        c.close()


def ok(*words, **more):
    status, reply = call(*words, **more)
    if status != 200:
        raise RuntimeError(f"{str(words)[:300]}: {status} {reply}")
    return reply


def serve(*words, at=0, mb=600):
    p = start(
        f"service{at}.log",
        "meridian",
        "serve",
        "--cluster",
        f"127.0.0.1:{PORT}",
        "--port",
        PORT + 40 + at,
        "--warm-up",
        1,
        "--threads",
        2,
        *words,
        mb=mb,
    )
    for _ in range(600):
        if call("/ready", at=at)[0] == 200:
            return p
        time.sleep(0.2)
    raise RuntimeError("the service did not get ready")


def up(file):
    node()
    said = load(file)[1]
    serve()
    return said


def degrees(east, north):
    """A point so many metres from 7 E, 45 N."""
    return round(7 + east / 78626.7, 6), round(45 + north / 111195, 6)


def place(east, north):
    return "%s,%s" % degrees(east, north)


def tags(some):
    return "".join(f'<tag k="{k}" v="{v}"/>' for k, v in some.items() if v is not None)


def osm(name, nodes, ways, rules=()):
    """Nodes are {id: (east, north[, tags])}, ways {id: (nodes, tags)}, rules (kind, from, via node or [via ways], to[, tags])."""
    with open(name, "w") as f:
        f.write('<osm version="0.6">\n')
        for i, (x, y, *more) in sorted(nodes.items()):
            f.write(
                '<node id="%d" lon="%s" lat="%s">%s</node>\n'
                % (i, *degrees(x, y), tags(more[0] if more else {}))
            )
        for i, (along, some) in sorted(ways.items()):
            f.write(
                f'<way id="{i}">'
                + "".join(f'<nd ref="{n}"/>' for n in along)
                + tags({"highway": "residential", **some})
                + "</way>\n"
            )
        for i, (kind, a, via, b, *more) in enumerate(rules, 1):
            members = [
                ("way", a, "from"),
                *(
                    [("node", via, "via")]
                    if isinstance(via, int)
                    else [("way", w, "via") for w in via]
                ),
                ("way", b, "to"),
            ]
            f.write(
                f'<relation id="{i}">'
                + "".join('<member type="%s" ref="%d" role="%s"/>' % m for m in members)
                + tags({"type": "restriction", "restriction": kind, **(more[0] if more else {})})
                + "</relation>\n"
            )
        f.write("</osm>\n")
    return name


def legs(*stops, options="", at=0):
    """The legs of a route of OSRM's API, or None for NoRoute."""
    status, reply = call(
        "/route/v1/driving/" + ";".join(stops) + "?annotations=true&steps=true" + options, at=at
    )
    if status == 400 and reply["code"] == "NoRoute":
        return None
    if status != 200:
        raise RuntimeError(f"{status} {reply}")
    return reply["routes"][0]["legs"]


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
    shutil.rmtree(work, ignore_errors=True)
    say("verdict", verdict)
    os._exit(verdict)

"""What the scripts share: commands, local clusters, HTTP calls and the verdict."""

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
PORT = int(os.environ.get("PORT", 21000))
CONTROL = os.environ.get("CONTROL", "") not in ("", "0")
WORK = tempfile.mkdtemp(prefix="op-")
os.chdir(WORK)
for name in ("BLACKBOARD_SPACE", "BLACKBOARD_CREDENTIALS"):
    os.environ.pop(name, None)
os.environ.setdefault("XDG_CACHE_HOME", WORK + "/cache")
os.environ.update(
    BLACKBOARD_CLUSTER=WORK + "/c",
    BLACKBOARD_JAVA_OPTS="-Xmx500m -XX:TieredStopAtLevel=1",
    BLACKBOARD_NODE_JAVA_OPTS="-XX:TieredStopAtLevel=1",
)
children = []


def log(*words):
    print(time.strftime("%T"), *words, flush=True)


def bb(*args, ok=True, limit=200, tool="blackboard", show=600):
    began = time.time()
    done = subprocess.run(
        [f"{BIN}/{tool}", *map(str, args)],
        capture_output=True,
        text=True,
        timeout=limit,
        stdin=subprocess.DEVNULL,
    )
    log(
        *args,
        "->",
        done.returncode,
        "%.1fs" % (time.time() - began),
        (done.stdout + done.stderr).strip()[-show:] if show else "",
    )
    if ok and done.returncode:
        raise RuntimeError("a command failed")
    return done


def spawn(*args, out, tool="blackboard", env=None):
    with open(out, "a") as file:
        child = subprocess.Popen(
            [f"{BIN}/{tool}", *map(str, args)],
            stdout=file,
            stderr=file,
            stdin=subprocess.DEVNULL,
            env=dict(os.environ, **(env or {})),
        )
    children.append(child)
    return child


def up(nodes=3, memory=520):
    bb("cluster", "up", "--nodes", nodes, "--port", PORT, "--memory", memory, "--cores", 2)


def address(node):
    return f"127.0.0.1:{PORT + 2 * (node - 1)}"


def node(n, *more, join=(1, 2, 3), env=None):
    """Starts a node by hand, as on a machine of its own."""
    return spawn(
        "node",
        "--data",
        f"{WORK}/n{n}",
        "--listen",
        address(n),
        "--http",
        f"127.0.0.1:{PORT + 2 * n - 1}",
        "--join",
        ",".join(map(address, join)),
        "--cores",
        2,
        *more,
        out=f"n{n}.log",
        env=env,
    )


def deploy(source, *more, name="P", space="s", ok=True):
    with open(name + ".java", "w") as file:
        file.write("import blackboard.api.*; import java.time.*; import java.util.*;\n" + source)
    return bb("deploy", "--space", space, *more, name + ".java", ok=ok)


def status():
    return json.loads(bb("cluster", "status", "--json", show=0).stdout)


def once(method, path, body=None, node=1, key=None, limit=40):
    link = http.client.HTTPConnection("127.0.0.1", PORT + 2 * node - 1, timeout=limit)
    try:
        link.request(
            method,
            path if path[0] == "/" else "/v1/spaces/" + path,
            None if body is None else json.dumps(body),
            {"Idempotency-Key": key} if key else {},
        )
        reply = link.getresponse()
        text = reply.read().decode()
        return reply.status, json.loads(text) if text[:1] in ("{", "[") else text
    finally:
        link.close()


def call(method, path, body=None, **more):
    code, reply = once(method, path, body, **more)
    if code != 200:
        raise RuntimeError(f"{method} {path}: {code} {reply}")
    return reply


def until(test, seconds, pause=0.3):
    end = time.time() + seconds
    while time.time() < end:
        try:
            if result := test():
                return result
        except (OSError, RuntimeError, http.client.HTTPException):
            pass
        time.sleep(pause)
    return None


def send(n, sig, folder="c"):
    try:
        pid = int(open(f"{WORK}/{folder}/node-{n}.pid").read())
        if WORK.encode() in open(f"/proc/{pid}/cmdline", "rb").read():
            os.kill(pid, sig)
            return True
    except (OSError, ValueError):
        pass
    return False


def judge(main):
    """main returns whether the bug showed."""
    code = 2
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        code = 1 if main() else 0
    except BaseException:
        traceback.print_exc()
    for child in children:
        child.kill()
        child.wait()
    for folder in os.listdir(WORK):
        for n in range(1, 20):
            send(n, signal.SIGKILL, folder)
    time.sleep(0.5)
    if not os.environ.get("KEEP"):
        shutil.rmtree(WORK, ignore_errors=True)
    log(["behaves rightly", "THE BUG SHOWS", "cannot tell"][code])
    os._exit(code)

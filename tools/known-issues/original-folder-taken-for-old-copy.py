#!/usr/bin/env python3
# After old copies ran by mistake, the original folders count as old copies too, and partitions wait
# for good. CONTROL=1 leaves the trigger out.
"""Runs Blackboard nodes as separate processes, and talks to them as a user would."""

import hashlib
import http.client
import json
import os
import pwd
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback


BIN = os.path.abspath(sys.argv[1])
PORT = int(os.environ.get("PORT", 28400))
CONTROL = bool(os.environ.get("CONTROL"))
WORK = os.path.realpath(tempfile.mkdtemp())
ENV = dict(
    os.environ,
    BLACKBOARD_JAVA_OPTS="-Xmx256m -Xms64m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2",
)
ENV.pop("BLACKBOARD_CREDENTIALS", None)
START, started, folders = time.time(), [], set()
ROWS = """import blackboard.api.*;
public class Rows implements Program {
  record Row(long id, String text) {}
  public void define(Rules r) { r.table(Row.class, r.hashed(Long.class), Row::id); }
}"""


class Harness(Exception):
    pass


def say(*words):
    print("[%5.1f]" % (time.time() - START), *words, flush=True)


def address(slot):
    return "127.0.0.1:%d" % (PORT + 2 * slot)


def addresses(*slots):
    return ",".join(map(address, slots))


def until(test, seconds, gap=0.3):
    end = time.time() + seconds
    while True:
        result = test()
        if result or time.time() > end:
            return result
        time.sleep(gap)


def need(result, what):
    if not result:
        raise Harness(what)
    return result


def call(slot, method, path, body=None, timeout=12, headers={}):
    """Gives (status, reply); status 0 if none came."""
    link = http.client.HTTPConnection("127.0.0.1", PORT + 2 * slot + 1, timeout=timeout)
    try:
        link.request(
            method,
            path,
            body if body is None or isinstance(body, str) else json.dumps(body),
            headers,
        )
        reply = link.getresponse()
        text = reply.read()
        try:
            return reply.status, json.loads(text)
        except ValueError:
            return reply.status, text
    except (OSError, http.client.HTTPException) as e:
        return 0, str(e)
    finally:
        link.close()


def command(*words, timeout=90):
    try:
        done = subprocess.run(
            [BIN + "/blackboard", *map(str, words)],
            env=ENV,
            cwd=WORK,
            text=True,
            timeout=timeout,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        return done.returncode, done.stdout.strip()
    except subprocess.TimeoutExpired as e:
        return 124, (e.stdout or b"").decode()


class Node:
    def __init__(self, folder, slot, *options, wait=True, env={}, gid=None):
        self.slot, self.folder = slot, os.path.join(WORK, folder)
        self.log = os.path.join(WORK, folder.replace("/", "-") + ".log")
        folders.add(self.folder)
        self.process = subprocess.Popen(
            [
                BIN + "/blackboard",
                "node",
                "--data",
                self.folder,
                "--listen",
                address(slot),
                "--cores",
                "2",
                "--http",
                "127.0.0.1:%d" % (PORT + 2 * slot + 1),
                *map(str, options),
            ],
            env=dict(ENV, **env),
            group=gid,
            stdin=subprocess.DEVNULL,
            stdout=open(self.log, "a"),
            stderr=subprocess.STDOUT,
        )
        started.append(self.process)
        if wait:
            self.wait()

    def wait(self):
        need(until(lambda: not self.alive() or self.id(), 90), "a node did not start")
        return self

    def id(self):
        code, reply = call(self.slot, "GET", "/health", timeout=3)
        return reply.get("node") if code == 200 else None

    def alive(self):
        return self.process.poll() is None

    def kill(self):
        self.process.kill()
        self.process.wait()

    def stop(self):
        self.process.terminate()
        self.process.wait()

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def tail(self, lines=4):
        return "".join(open(self.log).readlines()[-lines:]).rstrip()


def status(slot):
    code, reply = call(slot, "GET", "/v1/cluster")
    return reply if code == 200 else {}


def healthy(slot, count, seconds=60):
    def test():
        now = status(slot)
        return now.get("healthy") and sum(n["state"] == "up" for n in now["nodes"]) == count

    return until(test, seconds)


def deploy(slot, source=ROWS, name="Rows", space="s", options=()):
    open(os.path.join(WORK, name + ".java"), "w").write(source)
    code, text = command(
        "deploy", "--cluster", address(slot), "--space", space, *options, name + ".java"
    )
    need(code == 0, "deploy: " + text)


def write(slot, ids, text="", space="s", timeout=12):
    return (
        call(
            slot,
            "POST",
            "/v1/spaces/%s/tuples/Row" % space,
            [{"id": i, "text": text} for i in ids],
            timeout,
        )[0]
        == 200
    )


def rows(slot, space="s"):
    """All rows by id, or None if they cannot be read now."""
    found, path = {}, "/v1/spaces/%s/tuples/Row?page_size=10000" % space
    while path:
        code, reply = call(slot, "GET", path)
        if code != 200:
            return None
        found.update((row["id"], row["text"]) for row in reply["tuples"])
        path = reply.get("next")
        if path and "://" in path:
            path = "/" + path.split("/", 3)[3]
    return found


def witness(folder):
    digest = bytearray(hashlib.md5(os.path.join(folder, "lock").encode()).digest())
    digest[8] = digest[8] & 0x3F | 0x80
    return "/dev/shm/blackboard-%s/%s" % (pwd.getpwuid(os.getuid()).pw_name, digest[8:].hex())


def forget_witness(folder):
    """What a reboot does to a node's folder."""
    try:
        os.remove(witness(folder))
    except OSError:
        pass


def run(main):
    """main gives True if the product behaved rightly."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    code = 2
    try:
        code = 0 if main() else 1
    except Harness as e:
        say("the harness failed:", e)
    except Exception:
        traceback.print_exc()
    finally:
        for process in started:
            if process.poll() is None:
                process.kill()
                process.wait()
        for folder in folders:
            forget_witness(folder)
        if os.environ.get("KEEP"):
            say("kept", WORK)
        else:
            shutil.rmtree(WORK, ignore_errors=True)
    say({0: "RIGHT", 1: "BUG", 2: "NO VERDICT"}[code])
    os._exit(code)


def join(count):
    return ("--join", addresses(*range(count)))


def cluster(count, *options):
    """Nodes 1 to count, in folders n1... at slots 0..., made as docs/operations.md says."""
    nodes = {
        i: Node("n%d" % i, i - 1, "--id", i, *join(count), *options, wait=False)
        for i in range(1, count + 1)
    }
    need(
        until(
            lambda: command("cluster", "create", "--cluster", addresses(*range(count)))[0] == 0, 90
        ),
        "cluster create",
    )
    need(healthy(0, count, 90), "the new cluster is not healthy")
    return nodes


def report(*slots):
    return command("cluster", "status", "--cluster", addresses(*slots))[1]


def main():
    n = cluster(5)
    deploy(0, options=("--partitions", 10, "--replicas", 3))
    need(write(0, range(100)), "first write")

    def stop():
        for i in (4, 5):
            n[i].kill()

    def start():
        for i in (4, 5):
            n[i] = Node("n%d" % i, i - 1, *join(5), wait=False)
        for i in (4, 5):
            n[i].wait()

    stop()
    for i in (4, 5):
        shutil.copytree(n[i].folder, n[i].folder + ".copy")
    start()
    need(healthy(0, 5), "healthy")
    need(until(lambda: write(0, range(100, 200)), 20), "second write")
    stop()
    for i in (4, 5):
        os.rename(n[i].folder, n[i].folder + ".own")
        if not CONTROL:
            os.rename(n[i].folder + ".copy", n[i].folder)  # the control runs on empty folders
    start()
    time.sleep(4)
    say(report(0))
    stop()
    for i in (4, 5):
        shutil.rmtree(n[i].folder)
        os.rename(n[i].folder + ".own", n[i].folder)
    start()
    say("the originals are back")
    found = until(lambda: rows(0), 20)
    say(found and len(found), "rows\n", n[4].tail(5), "\n", report(0))
    return bool(found) and len(found) == 200


run(main)

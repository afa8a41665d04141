#!/usr/bin/env python3
# flake8: noqa: E501,E731
# Two nodes restart, one at the other's old IP address, and their names follow seconds later.
# HOW=roll is a plain rolling restart beside a Java client. CONTROL=1 reuses no address.

import http.client
import json
import os
import subprocess
import threading
import time

from harness.nodes import (
    BIN,
    CONTROL,
    ENV,
    PORT,
    ROWS,
    WORK,
    command,
    folders,
    need,
    run,
    say,
    started,
    until,
)

HOSTS = WORK + "/hosts"
ENV["BLACKBOARD_JAVA_OPTS"] += " -Djdk.net.hosts.file=" + HOSTS
JOIN = ",".join("pod%d.test:%d" % (i, PORT) for i in (1, 2, 3))
ip, pods = {i: "127.0.1.%d" % i for i in (1, 2, 3)}, {}


def publish():
    """The nodes' name service."""
    with open(HOSTS + ".new", "w") as f:
        f.write("127.0.0.1 localhost\n" + "".join("%s pod%d.test\n" % (ip[i], i) for i in ip))
    os.rename(HOSTS + ".new", HOSTS)


def start(i):
    folders.add("%s/n%d" % (WORK, i))
    pods[i] = subprocess.Popen(
        [
            BIN + "/blackboard",
            "node",
            "--data",
            "%s/n%d" % (WORK, i),
            "--id",
            str(i),
            "--cores",
            "2",
            "--join",
            JOIN,
            "--listen",
            "%s:%d" % (ip[i], PORT),
            "--http",
            "%s:%d" % (ip[i], PORT + 1),
            "--advertise",
            "pod%d.test:%d" % (i, PORT),
        ],
        env=ENV,
        stdin=subprocess.DEVNULL,
        stdout=open("%s/n%d.log" % (WORK, i), "a"),
        stderr=subprocess.STDOUT,
    )
    started.append(pods[i])


def ask(i, path, body=None):
    link = http.client.HTTPConnection(ip[i], PORT + 1, timeout=15)
    try:
        link.request("GET" if body is None else "POST", path, body and json.dumps(body))
        reply = link.getresponse()
        return reply.status, reply.read().decode()[:250]
    except (OSError, http.client.HTTPException) as e:
        return 0, str(e)
    finally:
        link.close()


def put(i):
    return ask(i, "/v1/spaces/s/tuples/Row", [{"id": k, "text": ""} for k in range(200)])


def is_healthy():
    return "The cluster is healthy" in command("cluster", "status", "--cluster", JOIN)[1]


def probe(i):
    """A readiness probe, as in the shipped manifest."""
    for _ in range(300):
        ask(i, "/ready")
        time.sleep(2)


def roll():
    """A rolling restart as docs/containers.md has it, with names that follow at once, beside a Java client."""
    home = os.path.dirname(os.path.realpath(BIN + "/blackboard"))
    jdk = subprocess.check_output(
        ["bash", "-c", 'home=$0; . "$home/scripts/launch.sh"; find_jdk; echo $JAVA_HOME', home],
        text=True,
    ).strip()
    started.append(
        subprocess.Popen(
            [
                jdk + "/bin/java",
                *ENV["BLACKBOARD_JAVA_OPTS"].split(),
                "-cp",
                home + "/lib/blackboard/*",
                os.path.dirname(os.path.abspath(__file__)) + "/Writer.java",
                JOIN,
            ],
            env=ENV,
            stdout=open(WORK + "/said", "w"),
        )
    )
    said = lambda: open(WORK + "/said").read().splitlines()
    need(until(lambda: "saved" in said(), 60), "the client does not write")
    time.sleep(
        31
    )  # Its JVM's first lookups have expired, as in any client that has run for a while.
    for i, new in (
        (3, "127.0.1.4"),
        (2, "127.0.1.5" if CONTROL else ip[3]),
        (1, "127.0.1.6" if CONTROL else ip[2]),
    ):
        pods[i].terminate()
        pods[i].wait()
        time.sleep(1)
        ip[i] = new
        start(i)
        publish()
        need(until(lambda: ask(i, "/ready")[0] == 200, 60), "a pod does not get ready")
        time.sleep(10)
    need(until(is_healthy, 60), "not healthy again")
    time.sleep(25)
    count = len(said())
    well = until(lambda: "saved" in said()[count + 1 :], int(os.environ.get("WAIT", 45)))
    say(said()[count:][-3:])
    need(is_healthy(), "not healthy at the end")
    return well


def main():
    publish()
    for i in ip:
        start(i)
    need(
        until(lambda: command("cluster", "create", "--cluster", JOIN)[0] == 0, 90), "cluster create"
    )
    need(until(is_healthy, 60), "not healthy")
    open(WORK + "/Rows.java", "w").write(ROWS)
    need(command("deploy", "--cluster", JOIN, "--space", "s", "Rows.java")[0] == 0, "deploy")
    for i in ip:
        need(put(i)[0] == 200, "first write")
        threading.Thread(target=probe, args=(i,), daemon=True).start()
    if os.environ.get("HOW") == "roll":
        return roll()
    for i in (2, 3):
        pods[i].kill()
        pods[i].wait()
    ip[2], ip[3] = "127.0.1.5" if CONTROL else ip[3], "127.0.1.4"
    for i in (2, 3):
        start(i)
    for i in (2, 3):
        need(until(lambda: '"node":%d' % i in ask(i, "/health")[1], 60), "a node did not start")
    put(1)
    time.sleep(2)
    publish()
    say("the names are right again")
    need(until(is_healthy, 60), "not healthy again")
    time.sleep(20)

    def troubles():
        found = [
            (i, what, reply)
            for i in ip
            for what, reply in (("ready", ask(i, "/ready")), ("write", put(i)))
            if reply[0] != 200
        ]
        say(found or "every node is ready, and takes writes")
        return found

    well = until(lambda: not troubles(), int(os.environ.get("WAIT", 45)))
    say(command("cluster", "status", "--cluster", JOIN)[1])
    need(until(is_healthy, 20), "not healthy at the end")
    return well


run(main)

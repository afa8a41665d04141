#!/usr/bin/env python3
# Restarts three nodes one at a time in the middle of a backup. CONTROL=1 restarts two.
# It can pass by chance.

import glob
import os
import signal
import subprocess
import time

from harness.nodes import (
    BIN,
    CONTROL,
    ENV,
    Node,
    WORK,
    addresses,
    call,
    cluster,
    command,
    deploy,
    join,
    need,
    run,
    say,
    started,
    until,
    write,
)

ALL = addresses(0, 1, 2)


def main():
    n = cluster(3)
    deploy(0, options=("--partitions", 48))
    for k in range(30):
        need(write(0, range(k * 2000, k * 2000 + 2000), "x" * 500), "write")
    backup = subprocess.Popen(
        [BIN + "/blackboard", "backup", "b", "--space", "s", "--cluster", ALL],
        env=ENV,
        cwd=WORK,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    started.append(backup)
    need(
        until(lambda: any(map(os.path.getsize, glob.glob(WORK + "/b.*partial"))), 40, 0.002),
        "the backup was not seen to begin",
    )
    # The pause stands for a large space or a slow disk.
    backup.send_signal(signal.SIGSTOP)
    began = time.time()
    need(not os.path.exists(WORK + "/b"), "the backup was too quick")
    for i in (2, 3) if CONTROL else (2, 3, 1):
        need(
            until(lambda: command("cluster", "can-stop", i, "--cluster", ALL)[0] == 0, 70),
            "can-stop",
        )
        n[i].stop()
        n[i] = Node("n%d" % i, i - 1, *join(3))
    for _ in range(20):
        write(0, range(500))
        call(0, "GET", "/v1/spaces/s/tuples/Row/count")
        time.sleep(0.4)
    need(time.time() - began < 55, "the pause outlasted the snapshot's minute")
    backup.send_signal(signal.SIGCONT)
    said = backup.communicate(timeout=90)[0].strip()
    say(said)
    return backup.returncode == 0 and '"tuples":60000' in said


run(main)

#!/usr/bin/env python3
# flake8: noqa: E731
# Kills all three nodes of a partition under the shipped alerts. Needs Prometheus, on the PATH or in
# PROMETHEUS. CONTROL=1 kills two.

import json
import os
import shutil
import signal
import subprocess
import time

from harness.commands import (
    BIN,
    CONTROL,
    PORT,
    bb,
    call,
    children,
    deploy,
    judge,
    log,
    send,
    status,
    until,
    up,
)

PROGRAM = """public class P implements Program { record A(long id) {}
  public void define(Rules r) { r.table(A.class, r.hashed(Long.class), A::id); } }"""


def main():
    prometheus = os.environ.get("PROMETHEUS") or shutil.which("prometheus")
    assert prometheus, "this needs Prometheus on the PATH, or in PROMETHEUS"
    up(6)
    deploy(PROGRAM, "--partitions", 2)
    call("POST", "s/tuples/A", [{"id": i} for i in range(100)])
    time.sleep(6)
    targets = [f"127.0.0.1:{PORT + 2 * n - 1}" for n in range(1, 7)]
    json.dump(
        {
            "global": {"scrape_interval": "5s", "evaluation_interval": "5s"},
            "rule_files": [BIN + "/../examples/prometheus/blackboard-alerts.yml"],
            "scrape_configs": [
                {"job_name": "blackboard", "static_configs": [{"targets": targets}]}
            ],
        },
        open("p.yml", "w"),
    )
    children.append(
        subprocess.Popen(
            [
                prometheus,
                "--config.file=p.yml",
                "--storage.tsdb.path=tsdb",
                f"--web.listen-address=127.0.0.1:{PORT + 39}",
            ],
            stderr=open("p.log", "w"),
        )
    )
    ask = lambda path: call("GET", "/api/v1/" + path, node=20)["data"]
    assert until(lambda: [it["health"] for it in ask("targets")["activeTargets"]] == ["up"] * 6, 60)
    # The control group must keep its majority, or the alert fires for that.
    for partition in call("GET", "/v1/cluster/map")["spaces"][0]["partitions"][::-1]:
        for n in partition["replicas"][: 2 if CONTROL else 3]:
            send(n, signal.SIGKILL)
        time.sleep(6)
        problems = status()["problems"]
        if not any("control group" in line and "no leader" in line for line in problems):
            break
        bb("cluster", "up")
    else:
        raise RuntimeError("the control group lost its majority too")
    log(problems)
    firing = lambda: sorted(
        {
            (it["labels"]["alertname"], it["labels"]["severity"], it["state"])
            for it in ask("alerts")["alerts"]
        }
    )
    until(lambda: any(it[1:] == ("critical", "firing") for it in firing()), 90, 2)
    log("alerts:", firing())
    assert not status()["available"]
    return not any(it[1] == "critical" for it in firing())


judge(main)

#!/usr/bin/env python3
# Every route asked through OSRM's API takes 2 s, since the node is paused. Passes if the shipped
# MeridianLookupsSlow sees them. It asks Prometheus if that is on the PATH or in PROMETHEUS, and
# otherwise applies the rule's selectors to /metrics itself. CONTROL=1 asks through /v1/route.

import http.client
import json
import os
import shutil
import signal
import subprocess as sp
import time

from harness.maps import BIN, CONTROL, PORT, judge, load, node, ok, osm, place, say, serve, started


def main():
    import re
    import threading

    rules = BIN + "/../examples/prometheus/meridian-alerts.yml"
    paused = node()
    load(osm("map.osm", {1: (0, 0), 2: (300, 0)}, {1: ([1, 2], {})}))
    serve()
    prometheus = os.environ.get("PROMETHEUS") or shutil.which("prometheus")
    if prometheus:
        json.dump(
            {
                "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
                "rule_files": [rules],
                "scrape_configs": [
                    {
                        "job_name": "meridian",
                        "static_configs": [{"targets": [f"127.0.0.1:{PORT + 40}"]}],
                    }
                ],
            },
            open("p.yml", "w"),
        )
        started.append(
            sp.Popen(
                [
                    prometheus,
                    "--config.file=p.yml",
                    "--storage.tsdb.path=tsdb",
                    f"--web.listen-address=127.0.0.1:{PORT + 41}",
                ],
                stderr=sp.DEVNULL,
            )
        )
    for _ in range(8):
        paused.send_signal(signal.SIGSTOP)
        threading.Timer(2, paused.send_signal, [signal.SIGCONT]).start()
        began = time.time()
        ok(
            "/v1/route?from=1&to=2"
            if CONTROL
            else f"/route/v1/driving/{place(0, 0)};{place(300, 0)}"
        )
        if time.time() - began < 1.5:
            raise RuntimeError("the route was not slow")
        time.sleep(0.5)
    if prometheus:
        if ok("/api/v1/targets", at=1)["data"]["activeTargets"][0]["health"] != "up":
            raise RuntimeError("not scraped")
        alerts = [
            (it["labels"]["alertname"], it["state"])
            for it in ok("/api/v1/alerts", at=1)["data"]["alerts"]
        ]
        say(alerts)
        return not any("Slow" in name for name, _ in alerts)
    client = http.client.HTTPConnection("127.0.0.1", PORT + 40)
    client.request("GET", "/metrics")
    sums = re.findall(r"^(\w+)_sum(?:\{(.*)\})? (\S+)$", client.getresponse().read().decode(), re.M)
    slow = [
        (name, dict(re.findall(r'(\w+)="([^"]*)"', labels)))
        for name, labels, total in sums
        if float(total) > 12
    ]
    rule = re.search(r"alert: MeridianLookupsSlow(.*?)\n +for:", open(rules).read(), re.S)[1]
    selectors = re.findall(r'(\w+)_bucket(?:\{((?:"[^"]*"|[^}"])*)\})?', rule)
    say(slow, selectors)
    if not slow or not selectors:
        raise RuntimeError("nothing to compare")

    def fits(labels, key, sign, value):
        same = (
            re.fullmatch(value.replace("\\\\", "\\"), labels.get(key, ""))
            if "~" in sign
            else labels.get(key, "") == value
        )
        return bool(same) != ("!" in sign)

    return not any(
        name == wanted
        and all(
            fits(labels, *test) for test in re.findall(r'(\w+) *(=~|!~|!=|=) *"([^"]*)"', tests)
        )
        for name, labels in slow
        for wanted, tests in selectors
    )


judge(main)

#!/usr/bin/env python3
# flake8: noqa: E501
# After 8 s without a run, one regional service is paused for over 7 s of runs, and every node then
# stops. Its stale=ok lookups must go on. With CONTROL=1 the pause lasts about 3 s.

import subprocess
import time

from harness.cluster import CONTROL, Cluster, Harness, main


def meridian(c, *args):
    p = subprocess.run(
        [c.bin[:-10] + "meridian", *args],
        env=c.env("600m"),
        cwd=c.work,
        capture_output=True,
        text=True,
        timeout=150,
    )
    print(*args, "->", p.returncode, (p.stderr + p.stdout)[-300:])
    return p.returncode


def serve(c, i, *args):
    """A service listens where a further node would, so that the cluster's calls reach it."""
    args = ["serve", "--port", str(c.port + 2 * i + 1), "--warm-up", "1", "--threads", "2", *args]
    c.procs[i] = subprocess.Popen([c.bin[:-10] + "meridian", *args], env=c.env("500m"))
    c.until("a service", lambda: c.call("GET", "/ready", node=i)[0] == 200)


def test(folder):
    with Cluster(folder, nodes=1, heap="500m") as c:
        if meridian(c, "load", "generated:120000:1", "--partitions", "2"):
            raise Harness("no load")
        for i in (1, 2):
            serve(c, i, "--region", f"{i}/2")
        for i in (1, 2):
            c.until(
                "peers",
                lambda i=i: all(
                    any(s["up"] for s in r["services"])
                    for r in c.must("GET", "/v1/regions", node=i)["regions"]
                ),
            )
        ends = {}
        for v in range(500, 38000, 2500):
            ends.setdefault(c.must("GET", f"/v1/regions?at={v}", node=1)["regions"][0]["region"], v)
        if len(ends) < 2:
            raise Harness("one region")
        urls = [f"/v1/route?from={ends[a]}&to={ends[3 - a]}&stale=ok" for a in (1, 2)]
        for url in urls:
            c.must("GET", url, node=1)

        def run(n):
            c.must("POST", "/v1/origins", f"o,{ends[2]},{n + 1}\n", node=2)
            time.sleep(0.03)

        time.sleep(8)
        c.signal(1, "SIGSTOP")
        if not CONTROL:
            run(100)
            time.sleep(6)
        for n in range(24):
            run(n)
        time.sleep(0.7)
        c.kill(0)
        c.signal(1, "SIGCONT")
        for _ in range(2):
            time.sleep(3)
            got = [c.call("GET", url, node=i, timeout=4) for i in (1, 2) for url in urls]
            print(got)
        return any(status != 200 for status, _ in got)


main(test)

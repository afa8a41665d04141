#!/usr/bin/env python3
# Searches by position make a service keep an index of each cell's segments. Its cache must count at
# least half of what it so comes to hold. CONTROL=1 searches at one place as often.

import os
import re
import subprocess
import urllib.request

from harness.services import CONTROL, PORT, command, judge, load, node, ok, say, serve

NOISE_BYTES = 1 << 20


def live_bytes(pid: int) -> int:
    jcmd = [os.environ["JAVA_HOME"] + "/bin/jcmd", str(pid), "GC.class_histogram"]
    return int(subprocess.check_output(jcmd, text=True).split()[-1])


def cached_bytes() -> float:
    web = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    metrics = web.open(f"http://127.0.0.1:{PORT + 40}/metrics").read().decode()
    return float(re.search(r"^meridian_cache_bytes (\S+)", metrics, re.M)[1])


def search(places: list[str]) -> None:
    for place in places:
        ok(0, f"/v1/route?from={place}&to={place}")


def main() -> bool:
    node()
    command("meridian", "generate", "--edges", 1_000_000, "--out", ".")
    load("graph.gr", "--coords", "graph.co", "--partitions", 2)
    with open("graph.co") as lines:
        vertices = [line.split() for line in lines if line[0] == "v"]
    places = [f"{int(x) / 1e6:.6f},{int(y) / 1e6:.6f}" for _, _, x, y in vertices[::100]]
    service = serve(0)
    search(places[:1])
    live, cached = live_bytes(service.pid), cached_bytes()
    search(places[:1] * len(places) if CONTROL else places)
    held, counted = live_bytes(service.pid) - live, cached_bytes() - cached
    say("beside a cache of", cached, "it holds", held, "bytes more, and counts", counted)
    return held > NOISE_BYTES + 2 * counted


judge(main)

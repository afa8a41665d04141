"""Measures each fault with `meridian bench`, and times the gaps between successes."""

import collections
import http.client
import json
import os
import random
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from faults import FAULTS
from rig import Rig, setting, until

CALM_SECONDS, WARM_UP_SECONDS = 4, 2
LIMITS = {"freshness": 1000, "acknowledgements": 100, "lookups": 20}
HEAD = """Freshness, Acks and Lookups give the longest stall in seconds. That is the worst second's
p99, or the longest time without a success if that is more. Over counts the seconds whose p99
missed its limit, in the same order. Calm is the p99 in ms just before the fault.

| Fault | Calm | Freshness | Acks | Lookups | Over | Failed rows | Failed lookups | Exits \
| Healthy again | Wrong |
|---|---|--:|--:|--:|---|--:|--:|--:|---|---|"""


def show(millis: float | None) -> str:
    return "failed" if millis is None else f"{millis:.0f}"


class Probe(threading.Thread):
    """Repeats one request, and keeps the times at which it made progress."""

    def __init__(
        self, rig: Rig, method: str, path: str, body: str | None = None, needs_new_run: bool = False
    ) -> None:
        super().__init__(daemon=True)
        self.rig, self.request, self.needs_new_run = rig, (method, path, body), needs_new_run
        self.times, self.errors, self.over = [], collections.Counter(), False
        self.start()

    def run(self) -> None:
        connection, seen = http.client.HTTPConnection("127.0.0.1", self.rig.port + 2, timeout=20), 0
        while not self.over:
            try:
                connection.request(
                    *self.request,
                    {"Idempotency-Key": os.urandom(8).hex()} if self.request[2] else {},
                )
                reply = connection.getresponse()
                body = reply.read()
                if reply.status != 200:
                    self.errors[f"{reply.status} {body[:400].decode()}"] += 1
                elif not self.needs_new_run or seen < (seen := json.loads(body)["run"]):
                    self.times.append(time.monotonic())
            except (OSError, http.client.HTTPException) as error:
                self.errors[repr(error)] += 1
                connection.close()
            time.sleep(0.05)

    def stall(self, start: float, end: float) -> tuple[float, float]:
        times = [start, *(t for t in self.times if start < t < end), end]
        return max((b - a, a - start) for a, b in zip(times, times[1:]))


def idle_rows(rig: Rig) -> str:
    """Rows that reach every partition and change nothing, since their edges are open."""
    with open(rig.graph[0]) as file:
        rig.edges = [line[2:] for line in file if line[0] == "a"]
    return "".join(
        "%s,%s,open\n" % tuple(edge.split()[:2]) for edge in random.Random(1).sample(rig.edges, 80)
    )


def measure(rig: Rig, name: str, out: str) -> tuple[Callable[[], bool], object]:
    """Runs one fault, and returns a function that prints its row once the answers are checked."""
    fault = FAULTS[name]
    bench = rig.command(
        "meridian",
        "bench",
        *rig.graph,
        "--url",
        rig.url,
        "--seed",
        1,
        "--rate",
        setting("RATE", 1500),
        "--json",
        "--timeline",
        "--seconds",
        CALM_SECONDS + fault.seconds,
        "--warm-up",
        WARM_UP_SECONDS,
        "--checks",
        200 if fault.checked else 0,
        stdout=(report := tempfile.TemporaryFile()),
        stderr=subprocess.PIPE,
    )
    if not any(b"Warming up for" in line for line in bench.stderr):
        raise RuntimeError("the load did not start")
    start = time.monotonic() + WARM_UP_SECONDS + CALM_SECONDS + 0.4
    route = "/v1/route?from=1&to=5000&stale=ok"
    probes = [
        Probe(rig, "GET", route, needs_new_run=True),
        Probe(rig, "POST", "/v1/traffic", rig.rows),
        Probe(rig, "GET", route),
    ]
    time.sleep(start - time.monotonic())
    rig.events, rig.exits, rig.helped = [], [], False
    rig.note(time.strftime("it is %H:%M:%S"))
    try:
        fault(rig)
    except Exception:
        rig.note("THE FAULT FAILED: " + traceback.format_exc())
        name += "-UNFINISHED"
    any(b"Checking" in line for line in bench.stderr)
    stalls = [probe.stall(start, time.monotonic()) for probe in probes]
    for probe in probes:
        probe.over = True
    well = until(rig.healthy, 30)
    rig.note("healthy" if well else f"not healthy: {rig.status()}")
    healed = "no" if not well else "by an operator" if rig.helped else "by itself"
    events, exits = list(rig.events), len(rig.exits)

    def finish() -> bool:
        bench.communicate()
        report.seek(0)
        result = json.load(report)
        seconds, check = result["timeline"], result["check"]
        p99s = {
            kind: [float("inf") if s[kind]["p99"] is None else s[kind]["p99"] for s in seconds]
            for kind in LIMITS
        }
        worst = [
            max((p for p in p99s[kind][CALM_SECONDS - 1 :] if p < float("inf")), default=0) / 1000
            for kind in LIMITS
        ]
        cells = [
            name,
            "/".join(show(sorted(p[:CALM_SECONDS])[CALM_SECONDS // 2]) for p in p99s.values()),
            *(f"{max(stall, delay):.1f}" for (stall, _), delay in zip(stalls, worst)),
            "/".join(
                str(sum(p > LIMITS[kind] for p in p99s[kind][CALM_SECONDS:])) for kind in LIMITS
            )
            + f" of {fault.seconds}",
            result["acknowledgements"]["failed"],
            sum(s["lookups"]["failed"] for s in seconds),
            exits,
            healed,
            f"{len(check['wrong'])} of {check['checked']}",
        ]
        row = "| " + " | ".join(map(str, cells)) + " |"
        with open(f"{out}/{name}.txt", "w") as file:
            print(
                fault.__doc__,
                row,
                f"Stalls began at {[round(at, 1) for _, at in stalls]}",
                *check["wrong"],
                result["refusals"],
                *(probe.errors.most_common(3) for probe in probes),
                sep="\n",
                file=file,
            )
            print(
                "second, then p99 ms and failures of freshness, acknowledgements and lookups",
                file=file,
            )
            lines = [(at - start, "    " + text) for at, text in events]
            lines += [
                (
                    s["second"] - CALM_SECONDS,
                    "".join(f"{show(s[k]['p99']):>9}{s[k]['failed'] or '':>6}" for k in LIMITS),
                )
                for s in seconds
            ]
            for at, text in sorted(lines):
                print(f"{at:6.1f}{text}", file=file)
        print(row, flush=True)
        return bool(check["wrong"])

    return finish, well and not fault.last


def main(folder: str, *names: str) -> int:
    if names == ("--list",) or set(names) - set(FAULTS):
        print("\n".join(f"{name:28}{fault.__doc__}" for name, fault in FAULTS.items()))
        return 0 if names == ("--list",) else 2
    out = os.path.abspath(os.environ.get("OUT") or tempfile.mkdtemp(prefix="fault-table-"))
    os.makedirs(out, exist_ok=True)
    print(HEAD, flush=True)
    rig, rows = None, []
    with ThreadPoolExecutor(1) as printer:
        try:
            for name in names or FAULTS:
                if not rig:
                    rig = Rig(folder, out)
                    rig.up()
                    rig.load()
                    rig.rows = idle_rows(rig)
                    rig.command(
                        "meridian",
                        "bench",
                        *rig.graph,
                        "--url",
                        rig.url,
                        "--seed",
                        1,
                        "--rate",
                        setting("RATE", 1500),
                        "--seconds",
                        10,
                        "--warm-up",
                        5,
                        "--checks",
                        0,
                    ).wait()
                finish, reusable = measure(rig, name, out)
                rows.append(printer.submit(finish))
                if not reusable:
                    rows[-1].exception()
                    rig.close()
                    rig = None
            wrong = [row.result() for row in rows]
        finally:
            if rig:
                rig.close()
    print(f"\nEach second is in {out}")
    return int(any(wrong))


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))

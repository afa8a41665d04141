"""Meridian's main job on two services, each of either release."""

import json
import subprocess
import time
from argparse import Namespace
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from threading import Event
from typing import Any

from release import Release, require

MISSED_A_LIMIT = 3
STALEST_SHOWN = 5


@dataclass
class Service:
    release: Release
    process: subprocess.Popen[str]
    url: str


class Roads:
    def __init__(self, cluster: Path, loader: Release, driver: Release, options: Namespace) -> None:
        self.cluster, self.driver, self.options = cluster, driver, options
        self.work = cluster.parent
        self.graph = self.work / "graph.gr", "--coords", self.work / "graph.co"
        self.services: dict[int, Service] = {}
        self.processes: list[subprocess.Popen[str]] = []
        self.measured_from = 0.0
        size = "--edges", options.edges, "--seed", options.seed
        driver.run("meridian", "generate", "--out", self.work, *size)
        self.load(loader, "--origins", self.work / "origins.csv")

    def load(self, release: Release, *options: object) -> None:
        release.run("meridian", "load", "--cluster", self.cluster, *self.graph, *options)

    def serve(self, *releases: Release) -> None:
        """Replaces the services that are of another release, as a load balancer lets one do."""
        for place, release in enumerate(releases):
            before = self.services.get(place)
            if before is None or before.release != release:
                self.services[place] = self.start_service(release, place)
                if before is not None:
                    before.process.terminate()
                    before.process.wait()

    def start_service(self, release: Release, place: int) -> Service:
        region = ("--region", f"{place + 1}/2") if self.options.regions else ()
        line = release.line("meridian", "serve", "--cluster", self.cluster, "--port", 0, *region)
        with open(self.work / f"service-{place}-{release.name}.log", "a") as log:
            # Linux shares the cores among sessions, and each node has its own.
            process = subprocess.Popen(
                line, stdout=subprocess.PIPE, stderr=log, text=True, start_new_session=True
            )
        self.processes.append(process)
        said = process.stdout.readline() if process.stdout else ""
        require(said.startswith("Serving on"), f"the {release.name} service did not start")
        return Service(release, process, said.split()[-1])

    def close(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()

    def drive_during(self, step: Callable[[], None]) -> list[str]:
        """Repeats the benchmark until the step has ended, and returns a line on each."""
        begun, ended = Event(), Event()
        with ThreadPoolExecutor(1) as pool:
            reports = pool.submit(self.drive, begun, ended)
            try:
                begun.wait()
                step()
            finally:
                ended.set()
            return reports.result()

    def drive(self, begun: Event, ended: Event) -> list[str]:
        lines: list[str] = []
        try:
            while not ended.is_set():
                lines.append(self.judge(self.bench(begun)))
        finally:
            begun.set()
        return lines

    def bench(self, begun: Event) -> dict[str, Any]:
        options = self.options
        words = "--url", ",".join(service.url for service in self.services.values()), "--json"
        load = "--rate", options.rate, "--seconds", options.seconds, "--warm-up", options.warm_up
        line = self.driver.line("meridian", "bench", *self.graph, *words, *load, "--timeline")
        line += ["--seed", str(options.seed), "--checks", str(options.checks)]
        with open(self.work / "bench.json", "w+") as out, open(self.work / "bench.log", "a") as log:
            process = subprocess.Popen(line, stdout=out, stderr=subprocess.PIPE, text=True)
            self.processes.append(process)
            for said in process.stderr or ():
                log.write(said)
                if "Warming up for" in said:
                    time.sleep(options.warm_up)
                    self.measured_from = time.time()
                    begun.set()
            require(process.wait() in (0, 1, MISSED_A_LIMIT) and out.tell(), "see bench.log")
            out.seek(0)
            return json.load(out)

    def judge(self, report: dict[str, Any]) -> str:
        check, fresh = report["check"], report["freshness"]
        require(not report["refusals"], f"requests failed: {report['refusals']}")
        require(not check["wrong"], f"answers were wrong: {check['wrong'][:3]}")
        require(check["checked"] and check["complete"], f"the answers were not judged: {check}")
        limit = self.options.fresh_ms
        line = (
            f"freshness p99 {fresh['p99']} ms, worst {fresh['worst']} ms ({self.stalest(report)})"
        )
        require(not fresh["failed"] and (not limit or fresh["worst"] < limit), line)
        return f"{fresh['count']} updates, {check['checked']} answers checked, {line}"

    def stalest(self, report: dict[str, Any]) -> str:
        """The worst seconds, by the clock that the nodes' logs use."""
        worst = {each["second"]: each["freshness"]["worst"] or 0 for each in report["timeline"]}
        return ", ".join(
            f"{worst[at]:.0f} at {time.strftime('%T', time.gmtime(self.measured_from + at))}"
            for at in sorted(sorted(worst, key=worst.__getitem__)[-STALEST_SHOWN:])
        )

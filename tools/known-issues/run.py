#!/usr/bin/env python3
"""Runs the scripts that show docs/known-issues.md's bugs. Each is expected to fail.

A script gets a release's bin folder. It exits with 1 if its bug shows, 0 if the product behaves
rightly, and 2 if it cannot tell; CONTROL=1 leaves its trigger out. This fails unless every script
shows its bug. One that says "by chance" in its opening comment races, and gets several tries.

--bounds runs those in tools/bounds instead, which test the edge of a promise and must all pass.
--quick runs a few beside the other tests. It fails only if one of them keeps passing.
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from enum import Enum
from pathlib import Path

HERE = Path(__file__).resolve().parent
LIMIT_SECONDS = 1200
QUICK_LIMIT_SECONDS = 300
TRIES_OF_A_RACE = 5

QUICK = [
    "drain-loses-partition-zero",
    "full-run-refuses-takes",
]

# With ports and process ids of its own, scripts cannot meet, and what one leaves running ends.
ISOLATE = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", "bash", "-c"]

# The JVM names its counters' files by process id, so that folder must be private too.
PREPARE = """ip link set lo up && mkdir -p /tmp/hsperfdata_root &&
mount -t tmpfs -o mode=755 tmpfs /dev/shm &&
mount -t tmpfs -o mode=755 tmpfs /tmp/hsperfdata_root || exit 2
export KNOWN_ISSUES_ISOLATED=1
"""


class Verdict(Enum):
    SHOWN = "shown"
    PASSED = "PASSED"
    UNTOLD = "COULD NOT TELL"
    TIMED_OUT = "TIMED OUT"


def can_isolate() -> bool:
    try:
        return subprocess.run([*ISOLATE, PREPARE], capture_output=True).returncode == 0
    except OSError:
        return False


def broker_jars() -> str:
    goal = "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:build-classpath"
    pom = HERE.parent / "kafka/pom.xml"
    with tempfile.TemporaryDirectory() as scratch:
        jars = Path(scratch, "jars")
        command = ["mvn", "-B", "-q", "-f", pom, goal, f"-Dmdep.outputFile={jars}"]
        subprocess.run(command, check=True)
        return jars.read_text()


def run(script: Path, options: argparse.Namespace) -> Verdict:
    log_file = options.logs / f"{script.stem}.log"
    with tempfile.TemporaryDirectory() as scratch, open(log_file, "w") as log:
        try:
            code = subprocess.run(
                [*ISOLATE, PREPARE + '"$0" "$1"; exit $?', script, options.bin.resolve()],
                env=dict(os.environ, PORT="21000", TMPDIR=scratch, PYTHONDONTWRITEBYTECODE="1"),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                timeout=QUICK_LIMIT_SECONDS if options.quick else LIMIT_SECONDS,
            ).returncode
        except subprocess.TimeoutExpired:
            return Verdict.TIMED_OUT
    return {0: Verdict.PASSED, 1: Verdict.SHOWN}.get(code, Verdict.UNTOLD)


def judge(script: Path, options: argparse.Namespace) -> Verdict:
    races = not options.bounds and re.search(r"by[\s#]+chance", script.read_text()) is not None
    for _ in range(TRIES_OF_A_RACE if races or options.quick else 1):
        began = time.monotonic()
        verdict = run(script, options)
        print(f"{script.stem:48}{time.monotonic() - began:5.0f} s  {verdict.value}", flush=True)
        if verdict != Verdict.PASSED:
            break
    return verdict


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("bin", type=Path, help="the bin folder of an unpacked release")
    parser.add_argument("names", nargs="*", help="default: all")
    parser.add_argument("--quick", action="store_true", help="only a few short, steady scripts")
    parser.add_argument("--bounds", action="store_true", help="the scripts in tools/bounds")
    parser.add_argument("--jobs", type=int, default=max(1, os.cpu_count() // 4), help="at once")
    parser.add_argument("--logs", type=Path, default=HERE / "target", help="for their output")
    options = parser.parse_intermixed_args()
    folder = HERE.parent / "bounds" if options.bounds else HERE
    scripts = {script.stem: script for script in sorted(folder.glob("*-*.*"))}
    expected = Verdict.PASSED if options.bounds else Verdict.SHOWN
    names = options.names or (QUICK if options.quick else list(scripts))
    if unknown := [name for name in names if name not in scripts]:
        parser.error(f"no such script: {', '.join(unknown)}")
    if not can_isolate():
        print(f"SKIPPED all {len(names)} known issues: they need root and `ip`", file=sys.stderr)
        return 0 if options.quick else 1
    if options.quick:
        print(f"Running {len(names)} of {len(scripts)} known issues; ./test known-issues runs all.")
    elif "KAFKA_CLASSPATH" not in os.environ:
        os.environ["KAFKA_CLASSPATH"] = broker_jars()
    options.logs.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        verdicts = list(pool.map(lambda name: judge(scripts[name], options), names))
    for name, verdict in zip(names, verdicts):
        if verdict != expected:
            print(f"{verdict.value}: {name}; see {options.logs / name}.log", file=sys.stderr)
    if Verdict.PASSED in verdicts and not options.bounds:
        print("If a bug is mended, take it out of the known issues.", file=sys.stderr)
        return 1
    return 0 if options.quick or set(verdicts) == {expected} else 1


if __name__ == "__main__":
    sys.exit(main())

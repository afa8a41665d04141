#!/usr/bin/env python3
"""Runs the scripts that show docs/known-issues.md's bugs. Each is expected to fail.

A script gets a release's bin folder. It exits with 1 if its bug shows, 0 if the product behaves
rightly, and 2 if it cannot tell; CONTROL=1 leaves its trigger out. This fails only when a script
keeps passing, so that a mended bug leaves the list. One that says "by chance" in its opening
comment depends on timing or on the collector, and is then only named.
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
LIMIT_SECONDS = 300
PASSES_THAT_COUNT = 3

# With ports and process ids of its own, scripts cannot meet, and what one leaves running ends.
ISOLATE = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", "bash", "-c"]

# The JVM names its counters' files by process id, so that folder must be private too.
PREPARE = """ip link set lo up && mkdir -p /tmp/hsperfdata_root &&
mount -t tmpfs -o mode=755 tmpfs /dev/shm && mount -t tmpfs -o mode=755 tmpfs /tmp/hsperfdata_root
"""


def can_isolate():
    try:
        return subprocess.run([*ISOLATE, PREPARE], capture_output=True).returncode == 0
    except OSError:
        return False


def run(script, folder, logs):
    """Gives the script's exit code, or 2 if it ran out of time."""
    with tempfile.TemporaryDirectory() as scratch, open(logs / f"{script.stem}.log", "w") as log:
        try:
            return subprocess.run(
                [*ISOLATE, PREPARE + '"$0" "$1"; exit $?', script, folder],
                env=dict(os.environ, PORT="21000", TMPDIR=scratch, PYTHONDONTWRITEBYTECODE="1"),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                timeout=LIMIT_SECONDS,
            ).returncode
        except subprocess.TimeoutExpired:
            return 2


def is_mended(script, folder, logs):
    began = time.monotonic()
    text = script.read_text()
    if "${OLD:" in text and "OLD" not in os.environ:
        print(f"{script.stem:43}  skipped, since OLD does not name the bin folder of 0.2.0")
        return False
    by_chance = re.search(r"by[\s#]+chance", text) is not None
    for _ in range(1 if by_chance else PASSES_THAT_COUNT):
        code = run(script, folder, logs)
        if code != 0:
            break
    verdict = {0: "PASSED", 1: "failed, as expected"}.get(code, "could not tell")
    print(f"{script.stem:36}{time.monotonic() - began:5.0f} s  {verdict}", flush=True)
    return code == 0 and not by_chance


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("bin", type=Path, help="the bin folder of an unpacked release")
    parser.add_argument("names", nargs="*", help="default: all")
    parser.add_argument("--logs", type=Path, default=HERE / "target", help="for their output")
    options = parser.parse_args()
    if not can_isolate():
        print("known issues: skipped, since their scripts need root", file=sys.stderr)
        return 0
    options.logs.mkdir(parents=True, exist_ok=True)
    scripts = [
        script
        for script in sorted(HERE.glob("*-*.*"))
        if not options.names or script.stem in options.names
    ]
    with ThreadPoolExecutor(max(1, os.cpu_count() // 4)) as pool:
        found = pool.map(lambda it: is_mended(it, options.bin.resolve(), options.logs), scripts)
        mended = [script.name for script, passes in zip(scripts, found) if passes]
    if mended:
        print("Mended, so take them out of the known issues:", *mended, file=sys.stderr)
    return 1 if mended else 0


if __name__ == "__main__":
    sys.exit(main())

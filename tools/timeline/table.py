#!/usr/bin/env python3
"""Prints where the time went, from the folders in which machines kept their timelines.

It covers the time that `meridian bench` last measured, or else all runs. The files may be packed
with xz. docs/internals/where-the-time-goes.md explains the columns.
"""

import argparse
import gc
from pathlib import Path

import machines
import samples
from notes import Job
from runs import Phases


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="+", type=Path, help="searched to any depth")
    parser.add_argument("--seconds", nargs=2, type=float, metavar=("FROM", "TO"), help="only these")
    parser.add_argument("--fault-at", action="append", type=float, default=[], metavar="SECOND")
    options = parser.parse_args()
    # It would walk millions of lines again and again, and find no garbage.
    gc.disable()
    job = Job(options.folders)
    if options.seconds:
        job.start, job.end = (job.zero + 1000 * second for second in options.seconds)
    if lost := sum(count for each in job.processes for _, count in each.notes("lost")):
        print(f"{lost:,} lines came faster than they could be written, and are missing.\n")
    phases = Phases(job, options.fault_at)
    phases.print()
    samples.print_updates(job, phases.runs)
    samples.print_lookups(job)
    machines.print_use(job)
    machines.print_threads(job)
    machines.print_theft(job)


if __name__ == "__main__":
    main()

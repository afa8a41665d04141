"""Checks the product's promises from outside, under load and faults."""

import argparse
import os
import random
import signal
import sys
from pathlib import Path

import clients
import commands
import report
from local import whole
from local.cluster import PORTS, SPACES


def comma_list(text):
    return text.split(",")


def interval(text):
    begin, end = map(float, text.split(","))
    return begin, end


def parse():
    load = argparse.ArgumentParser(add_help=False)
    load.add_argument("--minutes", type=float, default=4, help="of load; default 4")
    load.add_argument("--seed", type=int, default=random.randrange(10**6), help="default: fresh")
    load.add_argument("--edges", type=int, default=20_000, help="of the graph; default 20,000")
    load.add_argument("--rate", type=int, default=1000, help="the rush's updates a second")
    load.add_argument(
        "--slow", type=float, default=1, help="lengthen the other clients' pauses so many times"
    )
    load.add_argument("--rush-edges", type=int, help="of its graph; default 250 times the rate")
    load.add_argument(
        "--release",
        type=Path,
        default=commands.HOME,
        metavar="DIR",
        help="the release before this one, on which the cluster begins and from which it rolls",
    )

    parser = argparse.ArgumentParser(prog="audit/run", description=__doc__, parents=[load])
    parser.add_argument("--keep", type=Path, metavar="DIR", help="work here, and keep the record")
    parser.add_argument("--port", type=int, help=f"the first of {PORTS} ports; default: free ones")
    parser.add_argument("--faults", type=comma_list, help="only these, by name")
    parser.add_argument("--power", action="store_true", help="add power cuts; needs root")
    parser.set_defaults(run=whole.run)
    parts = parser.add_subparsers(title="parts, for a cluster and faults of your own")

    part = parts.add_parser("clients", parents=[load], help="only run the clients and record")
    part.add_argument("record", type=Path, help="a new folder")
    part.add_argument("--cluster", required=True, help="host:port,... of any nodes")
    part.add_argument("--http", required=True, type=comma_list, help="the nodes' URLs")
    for flag, space in SPACES.items():
        urls = f"URLs of 'meridian serve --space {space}'"
        part.add_argument(flag, required=True, type=comma_list, help=urls)
    part.set_defaults(run=clients.run)

    part = parts.add_parser("check", help="only hold a record against the promises")
    part.add_argument("record", type=Path)
    windows = {"type": interval, "action": "append", "default": [], "metavar": "BEGIN,END"}
    outage = "Unix times between which no partition had a majority; give one at least"
    part.add_argument("--outage", **windows, help=outage)
    part.add_argument("--fault", **windows, help="from a fault until the cluster was healthy again")
    part.set_defaults(run=lambda options: report.run(options.record, options.outage, options.fault))
    options = parser.parse_args()
    options.rush_edges = options.rush_edges or max(10_000, 250 * options.rate)
    options.release = options.release.resolve()
    return options


if __name__ == "__main__":
    for name in "BLACKBOARD_CLUSTER", "BLACKBOARD_SPACE":
        os.environ.pop(name, None)
    for stop in signal.SIGTERM, signal.SIGHUP:
        signal.signal(stop, lambda *_: sys.exit(1))
    arguments = parse()
    sys.exit(arguments.run(arguments))

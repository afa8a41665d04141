"""Holds a record against every promise, and prints the verdicts."""

import gc
from functools import partial

import record as records
from checks import bank, chains, dials, jobs, operations, outages, parcels, pots, rates, relay
from checks import ballots, cascade, releases, replies, restores, roads, rush, shapes, tickets
from checks import bookings, books, hangups, latecomers, movers, pasts, quitters, tills, town, waits
from checks import almanac, diary, doubts, fleet, transit

SHOWN = 5


def checkers(folder):
    """Each takes a record and gives some verdicts."""
    plain = bank, relay, dials, parcels, jobs, shapes, waits, pots, chains, outages, replies
    plain += ballots, cascade, restores, tickets, tills, quitters, movers, latecomers, books, town
    plain += almanac, bookings, diary, doubts, fleet, hangups, transit
    graphs = [partial(module.check, folder=folder) for module in (roads, rush, releases)]
    return (
        [module.check for module in plain]
        + graphs
        + [rush.check_cost, rates.check, operations.check, pasts.check]
    )


def run(folder, known_outages=(), known_faults=()):
    # A record is millions of objects with no cycles, which the collector would keep searching.
    gc.disable()
    record = records.read(folder)
    for op, windows in ("outage", known_outages), ("disturbance", known_faults):
        record[op] += [{"begin": begin, "end": end} for begin, end in windows]
    verdicts = [verdict for check in checkers(folder) for verdict in check(record)]
    for verdict in verdicts:
        word = "kept" if verdict.kept else "BROKEN" if verdict.violations else "UNTESTED"
        print(f"{word:9}{verdict.name}: {verdict.promise}")
        figures = verdict.counts | verdict.notes
        counts = ", ".join(f"{what} {count:,}" for what, count in figures.items())
        print(f"{'':11}{counts or 'nothing seen'}")
        for violation in verdict.violations[:SHOWN]:
            print(f"{'':11}! {violation[:1500]}")
        if len(verdict.violations) > SHOWN:
            print(f"{'':11}! and {len(verdict.violations) - SHOWN:,} more")
    kept = sum(verdict.kept for verdict in verdicts)
    print(f"{kept} of {len(verdicts)} promises were tested and kept.")
    return int(kept < len(verdicts))

"""Holds a record against every promise, and prints the verdicts."""

import record as records
from checks import bank, dials, jobs, operations, outages, parcels, relay, replies, roads

SHOWN = 5


def judge(record, folder):
    verdicts = []
    for checker in bank, relay, dials, parcels, jobs, outages, replies:
        verdicts += checker.check(record)
    verdicts += roads.check(record, folder)
    return verdicts + (operations.check(record) if record["fault"] else [])


def run(folder, known_outages=()):
    record = records.read(folder)
    record["outage"] += [{"begin": begin, "end": end} for begin, end in known_outages]
    verdicts = judge(record, folder)
    for verdict in verdicts:
        word = "kept" if verdict.kept else "BROKEN" if verdict.violations else "UNTESTED"
        print(f"{word:9}{verdict.name}: {verdict.promise}")
        counts = ", ".join(f"{what} {count:,}" for what, count in verdict.counts.items())
        print(f"{'':11}{counts or 'nothing seen'}")
        for violation in verdict.violations[:SHOWN]:
            print(f"{'':11}! {violation[:1500]}")
        if len(verdict.violations) > SHOWN:
            print(f"{'':11}! and {len(verdict.violations) - SHOWN:,} more")
    kept = sum(verdict.kept for verdict in verdicts)
    print(f"{kept} of {len(verdicts)} promises were tested and kept.")
    return int(kept < len(verdicts))

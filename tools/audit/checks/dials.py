"""Each dial only rises, so a read is right if it lies between what was known and what was sent."""

from collections import defaultdict

from checks.verdict import Highest, Verdict, answered, received


def check(record):
    verdict = Verdict("read-write", "a read at any server sees every acknowledged write")
    known, begun = defaultdict(list), {}
    for write in record["dial.set"]:
        (dial,) = write["sent"]
        known[dial["id"]].append((write["end"], dial["value"]))
        begun[dial["id"], dial["value"]] = write["begin"]
    reads = answered(record["dial.read"])
    for read in reads:
        known[read["dial"]] += [(read["end"], dial["value"]) for dial in received([read])]
    known = {dial: Highest(values) for dial, values in known.items()}
    for read in reads:
        values = [dial["value"] for dial in received([read])]
        least = known[read["dial"]].before(read["begin"])
        where = f"dial {read['dial']} read as {values} at {read['tries'][-1]}"
        verdict.require(len(values) == 1 and values[0] >= least, f"{where}; {least} was known")
        for value in values:
            written = begun.get((read["dial"], value), float("inf"))
            verdict.require(written < read["end"], f"{where}, which nobody had written")
    verdict.saw("writes", len(record["dial.set"]))
    verdict.saw("reads", len(reads))
    return [verdict]

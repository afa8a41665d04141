"""What must and must not be answered while no partition has a majority."""

from checks.verdict import Verdict

WRITES = ["parcel.probe", "parcel.send", "dial.set", "bank.transfer", "job.add", "road.traffic"]
WRITES += ["rush.traffic", "pot.give", "shop.write", "teller.write"]
WRITES += [
    "map.traffic",
    "till.write",
    "run-job.add",
    "ordered-job.add",
    "retried-job.add",
    "cascade.write",
    "ticket.write",
    "ballot.vote",
    "book.write",
    "town.speeds",
    "town.incident",
]
# The manual's longest wait for a silent peer is four times 1.2 s.
NOTICE_SECONDS = 5
HUNG_SECONDS = 10


def check(record):
    outages = [(outage["begin"], outage["end"]) for outage in record["outage"]]

    def first_tries(calls, windows=outages):
        """Each first attempt that reached a server in an outage, and whether it worked in it."""
        for call in calls:
            tried = call["tries"][0]
            for begin, end in windows:
                if begin < tried["begin"] < end and tried["status"] != 0:
                    yield tried, tried["status"] == 200 and tried["end"] < end

    refusal = Verdict("no-majority", "without a majority no write is acknowledged")
    writes = [call for op in WRITES for call in record[op]]
    stalls = [(stall["begin"], stall["end"]) for stall in record["stall"]]
    for tried, worked in first_tries(writes, outages + stalls):
        refusal.require(not worked, f"a write was acknowledged in an outage: {tried}")
        refusal.saw("writes tried", 1)
    refusal.saw("outages", len(outages))

    stale = Verdict("stale-ok", "without a majority, stale=ok lookups are answered and no others")
    lookups = record["road.route"]
    for tried, worked in first_tries(call for call in lookups if "stale" not in call["ask"]):
        stale.require(not worked, f"a default lookup was answered in an outage: {tried}")
    at_once = [call for call in lookups if "stale" in call["ask"] and "min_run" not in call["ask"]]
    for tried, _ in first_tries(at_once):
        stale.require(tried["status"] == 200, f"a stale=ok lookup failed in an outage: {tried}")
        stale.saw("stale lookups", 1)
    for some in record["rush.lookups"]:
        if any(begin < some["begin"] and some["end"] < end for begin, end in outages):
            failed = sum(some["statuses"].values()) - some["statuses"].get("200", 0)
            stale.require(not failed, f"stale=ok lookups failed in an outage: {some}")
    return [refusal, stale, monitoring(record, outages), liveness(record)]


def monitoring(record, outages):
    verdict = Verdict("monitoring", "without a majority a node answers, and says that it is unwell")
    for asked in record["monitor"]:
        if asked["status"] != 0 and any(
            begin + NOTICE_SECONDS < asked["begin"] and asked["end"] < end for begin, end in outages
        ):
            status = 503 if asked["path"] == "/ready" else 200
            verdict.require(asked["status"] == status and not asked["healthy"], f"{asked}")
            verdict.saw("answers", 1)
    return verdict


def liveness(record):
    verdict = Verdict("no-hang", "a node that runs does not go on failing its health check")
    failing_since = {}
    for asked in record["monitor"]:
        if asked["path"] == "/health":
            if asked["status"] == 503:
                since = failing_since.setdefault(asked["server"], asked["begin"])
                verdict.require(asked["begin"] - since < HUNG_SECONDS, f"since {since}: {asked}")
            else:
                failing_since.pop(asked["server"], None)
            verdict.saw("health checks", 1)
    return verdict

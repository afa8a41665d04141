"""What the cluster promises its operator. Only a run that makes its own faults records this."""

from checks.verdict import Verdict, answered

STATUS_SECONDS = 5


def check(record):
    verdicts = [recovery(record), minority(record), status(record)]
    return verdicts + ([bench(record)] if record["bench"] else [])


def recovery(record):
    verdict = Verdict("recovery", "after each fault the cluster becomes healthy by itself")
    for fault in record["fault"]:
        verdict.require(not fault["trouble"], f"{fault['name']}: {fault['trouble']}")
        verdict.saw(fault["name"], 1)
    for death in record["death"]:
        verdict.require(False, f"a process stopped by itself: {death}")
    return verdict


def minority(record):
    verdict = Verdict("minority", "with one node lost, writes and runs go on")
    for window in record["one.lost"]:
        for op in "dial.set", "bank.transfer", "road.traffic":
            inside = [
                call
                for call in answered(record[op])
                if window["begin"] < call["begin"] and call["end"] < window["end"]
            ]
            verdict.require(inside, f"no {op} succeeded during {window}")
            verdict.saw("writes", len(inside))
    verdict.saw("losses", len(record["one.lost"]))
    return verdict


def status(record):
    verdict = Verdict("status", "without a majority, cluster status says so within 5 s")
    for asked in record["status"]:
        verdict.require(asked["seconds"] <= STATUS_SECONDS, f"too slow: {asked}")
        verdict.require(asked["healthy"] is False, f"not reported as unhealthy: {asked}")
    verdict.saw("answers", len(record["status"]))
    return verdict


def bench(record):
    verdict = Verdict("bench", "meridian bench, run beside the faults, finds no wrong answer")
    for run in record["bench"]:
        # 3 is a missed speed limit, which the faults make certain.
        verdict.require(run["exit"] in (0, 3), f"it exited with {run['exit']}: {run['said']}")
        verdict.saw("updates a second", run["rate"])
    return verdict

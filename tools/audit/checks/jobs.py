"""Each job is completed under exactly one lease, and no two workers hold it at once."""

from collections import Counter, defaultdict

from checks.verdict import Verdict, answered, ids, scanned, sent

# Lease times are whole milliseconds, on other machines' clocks.
SLACK_SECONDS = 0.005


def check(record):
    kinds = ("job", "lease"), ("run-job", "run-lease")
    return [each(record, *kind) for kind in kinds for each in (completions, exclusion)]


def completions(record, prefix, name):
    verdict = Verdict(
        f"{name}-once", "a leased job is completed once, by the worker that is told so"
    )
    jobs, done = sent(record[f"{prefix}.add"]), scanned(record[f"{prefix}.done"])
    verdict.same(ids(jobs), ids(done), "results")
    verdict.same([], ids(scanned(record[f"{prefix}.left"])), "unfinished jobs")
    won = {(event["job"], event["lease"]) for event in answered(record[f"{prefix}.complete"])}
    verdict.same(won, [(result["id"], result["sha256"]) for result in done], "completions")
    refused = [event for event in record[f"{prefix}.complete"] if event["status"] == 404]
    for event in refused:
        verdict.require((event["job"], event["lease"]) not in won, f"refused, yet done: {event}")
    tallies = [(batch["batch"], batch["done"]) for batch in scanned(record[f"{prefix}.progress"])]
    verdict.same(Counter(job["batch"] for job in jobs).items(), tallies, "tallies")
    verdict.saw("jobs", len(jobs))
    verdict.saw("late completions refused", len(refused))
    verdict.saw("completions repeated", len(answered(record[f"{prefix}.complete"])) - len(won))
    return verdict


def exclusion(record, prefix, name):
    verdict = Verdict(f"{name}-alone", "a job is not leased again before its lease ends")
    # A lease is certainly held from its reply until its length after the request, or its release.
    ends, leases = {}, defaultdict(list)
    for event in answered(record[f"{prefix}.lease"]):
        for job in event["got"]["tuples"]:
            leases[job["id"]].append(event)
            ends[event["got"]["lease"]] = event["begin"] + event["lease_ms"] / 1000
    for event in answered(record[f"{prefix}.renew"]):
        ends[event["lease"]] = event["begin"] + event["lease_ms"] / 1000
    for event in record[f"{prefix}.release"]:
        ends[event["lease"]] = min(ends[event["lease"]], event["begin"])
    released = {event["lease"] for event in record[f"{prefix}.release"]}
    for event in record[f"{prefix}.complete"]:
        early = event["end"] + SLACK_SECONDS < ends[event["lease"]]
        if early and event["lease"] not in released:
            verdict.require(event["status"] == 200, f"completed in time, and refused: {event}")
    for job, events in leases.items():
        for index, first in enumerate(events):
            for second in events[index + 1 :]:
                one_then_other = second["end"] + SLACK_SECONDS >= ends[first["got"]["lease"]]
                other_then_one = first["end"] + SLACK_SECONDS >= ends[second["got"]["lease"]]
                overlap = f"job {job} was held twice, at {first['end']:.3f} and {second['end']:.3f}"
                verdict.require(one_then_other or other_then_one, overlap)
    verdict.saw("leases", len(ends))
    verdict.saw("jobs leased again", sum(len(events) > 1 for events in leases.values()))
    verdict.saw("renewals", len(answered(record[f"{prefix}.renew"])))
    return verdict

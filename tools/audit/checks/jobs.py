"""Each job is completed under exactly one lease, and no two workers hold it at once."""

from collections import Counter, defaultdict

from checks.verdict import Record, Verdict, answered, ids, scanned, sent
from loads.jobs import ATTEMPTS, FIRST_PAUSE_MS

# Lease times are whole milliseconds, on other machines' clocks.
SLACK_SECONDS = 0.005


def check(record):
    kinds = ("job", "lease"), ("run-job", "run-lease")
    kinds += ("ordered-job", "ordered-lease"), ("retried-job", "retried-lease")
    verdicts = [each(record, *kind) for kind in kinds for each in (completions, exclusion)]
    return verdicts + [order(record), retries(record)]


def completions(record, prefix, name):
    verdict = Verdict(
        f"{name}-once", "a leased job is completed once, by the worker that is told so"
    )
    jobs, done = sent(record[f"{prefix}.add"]), scanned(record[f"{prefix}.done"])
    failed = ids(scanned(record[f"{prefix}.failed"]))
    verdict.same(ids(jobs), ids(done) + failed, "results")
    verdict.same([], ids(scanned(record[f"{prefix}.left"])), "unfinished jobs")
    won = {(event["job"], event["lease"]) for event in answered(record[f"{prefix}.complete"])}
    verdict.same(won, [(result["id"], result["sha256"]) for result in done], "completions")
    refused = [event for event in record[f"{prefix}.complete"] if event["status"] == 404]
    for event in refused:
        verdict.require((event["job"], event["lease"]) not in won, f"refused, yet done: {event}")
    tallies = [(batch["batch"], batch["done"]) for batch in scanned(record[f"{prefix}.progress"])]
    due = Counter(job["batch"] for job in jobs if job["id"] not in failed)
    verdict.same(due.items(), tallies, "tallies")
    verdict.saw("jobs", len(jobs))
    verdict.saw("late completions refused", len(refused))
    verdict.saw("completions repeated", len(answered(record[f"{prefix}.complete"])) - len(won))
    return verdict


def exclusion(record, prefix, name):
    verdict = Verdict(f"{name}-alone", "a job is not leased again before its lease ends")
    ends, leases = held(record, prefix)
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


def held(record: Record, prefix: str) -> tuple[dict[str, float], dict[int, list[dict]]]:
    """Gives the time until which each lease was certainly held, and each job's leases.

    That time is its length after the request, or its release.
    """
    ends, leases = {}, defaultdict(list)
    for event in answered(record[f"{prefix}.lease"]):
        for job in event["got"]["tuples"]:
            leases[job["id"]].append(event)
            ends[event["got"]["lease"]] = event["begin"] + event["lease_ms"] / 1000
    for event in answered(record[f"{prefix}.renew"]):
        ends[event["lease"]] = event["begin"] + event["lease_ms"] / 1000
    for event in record[f"{prefix}.release"]:
        ends[event["lease"]] = min(ends[event["lease"]], event["begin"])
    return ends, leases


def order(record: Record) -> Verdict:
    verdict = Verdict("lease-order", "a job is leased only once the older at its key are complete")
    completions = sorted(answered(record["ordered-job.complete"]), key=lambda call: -call["begin"])
    begun = {completion["job"]: completion["begin"] for completion in completions}
    leases, latest = held(record, "ordered-job")[1], {}
    for job in sent(record["ordered-job.add"]):
        if older := latest.get(job["batch"]):
            for lease in leases[job["id"]]:
                in_turn = begun.get(older, float("inf")) < lease["end"]
                verdict.require(in_turn, f"job {older} was not complete: {lease}")
            verdict.saw("leases", len(leases[job["id"]]))
            verdict.saw("behind a job that came back", len(leases[older]) > 1)
        latest[job["batch"]] = job["id"]
    return verdict


def retries(record: Record) -> Verdict:
    verdict = Verdict("retries", "a job gets its attempts and their pauses, and is then given up")
    ends, leases = held(record, "retried-job")
    failed = set(ids(scanned(record["retried-job.failed"])))
    for job in ids(sent(record["retried-job.add"])):
        attempts = sorted(leases[job], key=lambda lease: lease["got"]["deliveries"])
        counts = [lease["got"]["deliveries"][0] for lease in attempts]
        due = ATTEMPTS if job in failed else min(len(counts), ATTEMPTS)
        verdict.require(counts == list(range(1, due + 1)), f"job {job} had the attempts {counts}")
        for number, (before, lease) in enumerate(zip(attempts, attempts[1:])):
            paused = lease["end"] + SLACK_SECONDS - ends[before["got"]["lease"]]
            verdict.require(paused >= FIRST_PAUSE_MS / 1000 * 2**number, f"too soon: {lease}")
            verdict.saw("pauses", 1)
        verdict.saw("given up", job in failed)
        verdict.saw("done at the last attempt", job not in failed and len(counts) == ATTEMPTS)
    return verdict

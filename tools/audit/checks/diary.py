"""Each instant of a continuous backup restores to one state of that time, as does a standby."""

from checks.bank import History
from checks.verdict import Record, Verdict, ids, sent


def check(record: Record) -> list[Verdict]:
    return [instants(record), standby(record), protection(record)]


def instants(record: Record) -> Verdict:
    verdict = Verdict("backup-instant", "a followed space restores to one state of the instant")
    for copy in record["diary.restored"]:
        judge_copy(verdict, record, copy)
    verdict.saw("restores", len(record["diary.restored"]))
    verdict.saw("followers killed", sum(it["exit"] < 0 for it in record["diary.follower"]))
    verdict.note("that could not start", sum(it["exit"] >= 0 for it in record["diary.follower"]))
    return verdict


def standby(record: Record) -> Verdict:
    verdict = Verdict("standby", "a promoted standby has the newest state that was saved")
    for copy in record["diary.promoted"]:
        judge_copy(verdict, record, copy)
    for end in record["diary.standby_ended"]:
        verdict.require(not end["had_state"], f"it ended by itself: {end}")
    verdict.note("times that it could not start", len(record["diary.standby_ended"]))
    return verdict


def judge_copy(verdict: Verdict, record: Record, copy: dict) -> None:
    writes = record["diary.transfer"]
    as_bank = {"bank.open": record["diary.open"], "bank.transfer": writes}
    History(as_bank, copy["Receipt"], verdict).ends_in(copy["Account"], verdict)
    found = ids(copy["Receipt"])
    due = set(ids(sent(it for it in writes if it["end"] < copy["covered"])))
    possible = set(ids(sent(it for it in writes if it["begin"] <= copy["at"])))
    verdict.same(due | (possible & set(found)), found, f"receipts at {copy['at']:.3f}")
    verdict.saw("transfers in restored states", len(found))


def protection(record: Record) -> Verdict:
    verdict = Verdict("protected", "no drop of a protected space succeeds")
    for drop in record["diary.drop"]:
        verdict.require(drop["status"] != 200, f"it was dropped: {drop}")
        verdict.saw("refusals", drop["status"] in drop["answers"])
    return verdict

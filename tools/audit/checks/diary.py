"""Each instant of a continuous backup restores to one state of that time."""

from checks.bank import History
from checks.verdict import Verdict, ids, sent


def check(record):
    verdict = Verdict("backup-instant", "a followed space restores to one state of the instant")
    writes = record["diary.transfer"]
    as_bank = {"bank.open": record["diary.open"], "bank.transfer": writes}
    for copy in record["diary.restored"]:
        History(as_bank, copy["Receipt"], verdict).ends_in(copy["Account"], verdict)
        found = ids(copy["Receipt"])
        due = set(ids(sent(it for it in writes if it["end"] < copy["covered"])))
        possible = set(ids(sent(it for it in writes if it["begin"] <= copy["at"])))
        verdict.same(due | (possible & set(found)), found, f"receipts at {copy['at']:.3f}")
        verdict.saw("transfers in restored states", len(found))
    verdict.saw("restores", len(record["diary.restored"]))
    verdict.saw("followers killed", sum(it["exit"] < 0 for it in record["diary.follower"]))
    verdict.note("that could not start", sum(it["exit"] >= 0 for it in record["diary.follower"]))
    return [verdict]

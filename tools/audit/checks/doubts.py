"""Accounts for every letter, once the operator has settled those in doubt."""

from checks.verdict import Record, Verdict, ids, received, scanned, sent


def check(record: Record) -> list[Verdict]:
    verdict = Verdict("in-doubt", "a take without a key loses nothing: it is kept in doubt")
    for left in record["letter.left"]:
        taken = ids(received(record["letter.take"]))
        verdict.same(ids(sent(record["letter.send"])), taken + ids(scanned([left])), "letters")
        unsettled = received(record["letter.unsettled"])
        verdict.require(not unsettled, f"still in doubt: {unsettled}")
        doubts = ids(doubt["tuple"] for doubt in received(record["letter.doubts"]))
        verdict.saw("taken", len(taken))
        verdict.saw("in doubt", len(doubts))
        verdict.note("of them returned", len(set(doubts) - set(taken)))
    return [verdict]

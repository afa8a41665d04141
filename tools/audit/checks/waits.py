"""A task that lacks an input, fails a guard or is parked does nothing, and later fires once."""

from collections import Counter

from checks.verdict import Verdict, ids
from loads.waits import LARGEST

PAID = {"payer": [70], "payee": [35], "paid": [True], "parked": 0}
UNPAID = {"payer": [100], "payee": [5], "paid": [], "parked": 0}


def check(record):
    return [guards(record), absence(record), *tellers(record)]


def guards(record):
    verdict = Verdict("guard", "a guarded task fires once its remote inputs allow, and not before")
    orders, delivered, licensed = {}, Counter(), set()
    for played in record["shop.round"]:
        written, read, shelf = played["written"], played["read"], played["shelf"]
        orders |= {order["id"]: order for order in written["Order"]}
        for delivery in written["Delivery"]:
            delivered[delivery["shelf"]] += delivery["count"]
        licensed |= {licence["shelf"] for licence in written["Licence"]}
        sold, mine = [s["order"] for s in read["Sale"]], orders.values()
        mine = {order["id"]: order["count"] for order in mine if order["shelf"] == shelf}
        verdict.same(mine.keys(), sold + ids(read["Order"]), f"orders at shelf {shelf}")
        left = delivered[shelf] - sum(mine.get(number, 0) for number in sold)
        verdict.same([left], [row["count"] for row in read["Shelf"]], f"counts of shelf {shelf}")
        verdict.require(left >= 0 and (shelf in licensed or not sold), f"wrongly sold: {played}")
        enabled = [o for o in read["Order"] if shelf in licensed and o["count"] <= left]
        verdict.require(not enabled, f"called finished while {enabled} could fire")
        verdict.saw("fired", len(sold))
        verdict.saw("still waiting", len(read["Order"]))
    return verdict


def absence(record):
    verdict = Verdict("absence", "of the tasks that test for a tuple with all(), one finds none")
    for played in record["shop.round"]:
        winners = [name["claim"] for name in played["read"]["Name"]]
        verdict.require(len(winners) == 1, f"the name went to {winners}")
        claims = ids(played["written"]["Claim"])
        verdict.same(claims, winners + ids(played["read"]["Loser"]), "claims")
        verdict.saw("claims", len(claims))
    return verdict


def tellers(record):
    waiting = Verdict("late-input", "a transfer waits for its account, and a removed row is gone")
    parked = Verdict("parked", "a parked task stays until it is retried, once, or discarded")
    for case in record["teller"]:
        missing = case["cure"] == "open"
        verdict = waiting if missing else parked
        before = UNPAID | ({"payee": []} if missing else {"payee": [LARGEST], "parked": 1})
        after = UNPAID if case["cure"] == "discard" else PAID
        verdict.require((case["before"], case["after"]) == (before, after), f"{case}")
        waiting.require(case["left"] == 0, f"a removed row is still there: {case}")
        verdict.saw("transfers" if missing else f"with {case['cure']}", 1)
    return waiting, parked

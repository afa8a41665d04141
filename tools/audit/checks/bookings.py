"""Each booking must end as its trigger has it, with the deposit that the older rules never knew."""

from collections.abc import Iterable

from checks.verdict import Record, Verdict, scanned, sent


def check(record: Record) -> list[Verdict]:
    verdict = Verdict("grown-records", "after a rollback, no task loses the data in newer fields")
    due = {booking["room"]: dict(booking) for booking in sent(record["booking.write"])}
    for extension in sent(record["booking.extension"]):
        due[extension["room"]]["nights"] += 1
    for move in sent(record["booking.move"]):
        due[move["room"]]["day"] = move["to"]
    departed = [due.pop(departure["room"]) for departure in sent(record["booking.departure"])]
    invoiced = [invoice["booking"] for invoice in scanned(record["booking.invoices"])]
    verdict.same(fields(due.values()), fields(scanned(record["booking.rows"])), "bookings")
    verdict.same(fields(departed), fields(invoiced), "invoices")
    parked = [task for listed in record["booking.parked"] for task in listed["tasks"]]
    for task in parked:
        verdict.require(task["rule"] != "extend", f"a plain update was parked: {task}")
    verdict.saw("rollbacks", len(record["booking.rollback"]))
    verdict.saw("bookings", len(due) + len(departed))
    verdict.note("parked tasks", len(parked))
    return [verdict]


def fields(bookings: Iterable[dict]) -> list[tuple]:
    return [tuple(sorted(booking.items())) for booking in bookings]

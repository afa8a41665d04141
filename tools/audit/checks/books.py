"""A search through an index finds just what a scan of the same state does, in its order."""

from collections.abc import Iterable

from checks.verdict import Record, Verdict, answered


def check(record: Record) -> list[Verdict]:
    verdict = Verdict("index", "a search through an index equals a scan, and keeps its order")
    for played in record["book.round"]:
        shelf = by_pages(book for book in played["scan"] if book["shelf"] == played["shelf"])
        verdict.require(shelf == by_pages(played["due"]), f"the scan is wrong: {played}")
        of_colour = [book for book in shelf if book["colour"] == played["colour"]]
        verdict.require(by_pages(played["of_colour"]) == of_colour, f"by colour: {played}")
        verdict.require(played["count"] == len(of_colour), f"the count is wrong: {played}")
        in_range = [book for book in shelf if played["least"] <= book["pages"] < played["below"]]
        verdict.require(played["in_range"] == in_range[::-1], f"by pages: {played}")
        verdict.saw("searches", 3)
        verdict.saw("rows found", len(of_colour) + len(in_range))
    for take in answered(record["book.take"]):
        verdict.require(take["got"]["tuples"] == take["due"], f"not the first in order: {take}")
        verdict.saw("takes in order", len(take["due"]))
    for query in answered(record["book.query"]):
        contents = query["got"]["answer"]
        verdict.require(contents["indexed"] == by_pages(contents["keyed"]), f"{query}")
        verdict.saw("queries beside the writers", bool(contents["keyed"]))
    verdict.saw("indexes added or dropped", len(answered(record["book.deploy"])))
    return [verdict]


def by_pages(books: Iterable[dict]) -> list[dict]:
    return sorted(books, key=lambda book: book["pages"])

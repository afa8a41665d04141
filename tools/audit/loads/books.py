"""Searches through indexes, while rows change and deploys add and drop one of the indexes."""

import random
from functools import partial

from loads.space import SpaceLoad, Steps

SHELVES, BOOKS_A_SHELF, COLOURS_A_SHELF = 2, 40, 3
# The low digits of a book's pages are a serial number, so that no two books tie.
SERIALS, MOST_PAGES = 10**6, 10**9
COLOUR_INDEX = "books.index().on(Book::colour);"


class Books(SpaceLoad):
    """Each shelf has one writer, which therefore knows what is on it."""

    name = "books"
    program = "audit/programs/Books.java"
    indexed = True

    def source(self) -> str:
        return super().source() if self.indexed else super().source().replace(COLOUR_INDEX, "")

    def steps(self) -> Steps:
        turns = [(partial(self.turn, shelf, {}), 0.3) for shelf in range(SHELVES)]
        return turns + [(self.query, 0.2), (self.reindex, 6)]

    def turn(self, shelf: int, books: dict[int, dict]) -> None:
        random.choice([self.put, self.put, self.edit, self.edit, self.remove, self.take])(
            shelf, books
        )
        colour, least = self.colour(shelf), random.randrange(-MOST_PAGES, 0)
        ordered = f"&shelf={shelf}&order_by=-pages&from_value={least}&below_value={-least}"
        seen = {
            "scan": self.scan("book.scan", "Book")["tuples"],
            "of_colour": self.scan("book.scan", "Book", 8, match=f"&colour={colour}")["tuples"],
            "in_range": self.scan("book.scan", "Book", 8, match=ordered)["tuples"],
            "count": self.get("book.count", f"Book/count?colour={colour}")["got"]["count"],
        }
        asked = {"shelf": shelf, "colour": colour, "least": least, "below": -least}
        self.recorder.add("book.round", due=list(books.values()), **asked, **seen)

    def colour(self, shelf: int) -> int:
        return shelf * COLOURS_A_SHELF + random.randrange(COLOURS_A_SHELF)

    def replace_some(self, shelf: int, books: dict[int, dict]) -> list[dict]:
        numbers = random.sample(range(shelf * BOOKS_A_SHELF, (shelf + 1) * BOOKS_A_SHELF), 4)
        for number in numbers:
            pages = random.randrange(-MOST_PAGES, MOST_PAGES, SERIALS) + next(self.ids)
            colour = self.colour(shelf)
            books[number] = {"id": number, "shelf": shelf, "colour": colour, "pages": pages}
        return [books[number] for number in numbers]

    def put(self, shelf: int, books: dict[int, dict]) -> None:
        self.write("book.write", "Book", self.replace_some(shelf, books))

    def edit(self, shelf: int, books: dict[int, dict]) -> None:
        edits = [
            {"number": next(self.ids)} | {field: book[field] for field in ("id", "colour", "pages")}
            for book in self.replace_some(shelf, books)
        ]
        self.write("book.write", "Edit", edits)
        self.settle("book.await")

    def remove(self, shelf: int, books: dict[int, dict]) -> None:
        number = shelf * BOOKS_A_SHELF + random.randrange(BOOKS_A_SHELF)
        self.caller.keyed("book.remove", "DELETE", f"{self.space}/tuples/Book?id={number}")
        books.pop(number, None)

    def take(self, shelf: int, books: dict[int, dict]) -> None:
        due = sorted(books.values(), key=lambda book: book["pages"])[:1]
        path = f"{self.space}/tuples/Book/take?shelf={shelf}&order_by=pages"
        for book in self.caller.keyed("book.take", "POST", path, due=due)["got"]["tuples"]:
            books.pop(book["id"], None)

    def query(self) -> None:
        asked = {"shelf": random.randrange(SHELVES)}
        self.caller.call("book.query", "POST", f"{self.space}/queries/Shelf", asked)

    def reindex(self) -> None:
        self.indexed = not self.indexed
        path = f"{self.space}?source=Books.java"
        self.caller.call("book.deploy", "PUT", path, self.source(), timeout=20)

    def finish(self) -> None:
        self.query()

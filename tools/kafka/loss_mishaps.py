"""Losses that a reader's bookmark alone cannot judge, since it was lost too or outran a backup."""

import json
import os
import signal
from collections.abc import Callable
from pathlib import Path

from orders import Orders
from rig import Process, Rig, require, until
from traffic_mishaps import OwnRoads


def prepare_cut(rig: Rig, *topics: str) -> Callable[[], None]:
    """Returns what takes the topics' logs back to their present ends."""
    segments = [Path(rig.folder, "broker", f"{it}-0", f"{0:020}.log") for it in topics]
    sizes = {it: it.stat().st_size for it in segments}

    def cut() -> None:
        rig.broker.stop()
        for segment, size in sizes.items():
            os.truncate(segment, size)
        rig.broker.start()
        rig.await_broker()

    return cut


def lost_bookmarks(rig: Rig) -> None:
    """As in an unclean election, a log and its bookmarks lose their ends together."""
    orders, roads, rows = Orders(rig, "unclean"), OwnRoads(rig, "unclean-map"), "unclean-rows"
    rig.admin("create", rows, 1)
    orders.order(10)
    orders.read_until(10)
    rig.produce(rows, ["1\t1,2,6"])
    roads.read(rows, 1)
    cut = prepare_cut(rig, orders.name, orders.name + ".readers", rows, rows + ".readers")
    orders.order(20)
    orders.read_until(30)
    rig.produce(rows, ["1\t1,2,7"])
    roads.read(rows, 2)
    cut()
    orders.order(30)
    rig.produce(rows, ["2\t2,3,6", "3\t3,4,6"])
    for _ in range(2):
        orders.connector().require_refusal("--to-offset 10 ")
        roads.follow(rows).require_refusal("--to-offset 1 ")
    orders.reset(10)
    orders.read_until(60)
    rig.admin("reset-group", rows, 1, rows)
    roads.read(rows, 3)
    until("the new rows show", lambda: roads.weight(2) == roads.weight(3) == 6)
    roads.close()


def lost_only_bookmarks(rig: Rig) -> None:
    """The space is then ahead of the bookmark, as after a reader of 0.5.0, but nothing is gone."""
    orders = Orders(rig, "unmarked")
    orders.order(10)
    orders.read_until(10)
    cut = prepare_cut(rig, orders.name + ".readers")
    orders.order(20)
    orders.read_until(30)
    cut()
    orders.order(5)
    orders.read_until(35)


class BackedUp(Orders):
    """Its backup has 10 records, and the space 20."""

    def __init__(self, rig: Rig, name: str) -> None:
        super().__init__(rig, name)
        self.order(10)
        self.read_until(10)
        self.blackboard("backup", self.folder / "backup")
        self.order(10)
        self.read_until(20)

    def restore(self) -> None:
        self.blackboard("drop")
        self.rig.blackboard("restore", self.folder / "backup")

    def successor(self) -> Process:
        return self.connector("in", "Order", "--restored")

    def go_on(self, offset: int, count: int) -> Process:
        self.reset(offset)
        reader = self.successor()
        self.await_count(reader, count)
        reader.stop(signal.SIGTERM)
        require(self.count() == count, "records were doubled")
        return reader


def restored_after_lost_end(rig: Rig) -> None:
    """The backup ends before the loss. It is restored before the group's reset, and after it."""
    orders = BackedUp(rig, "outage")
    cut = prepare_cut(rig, orders.name)
    orders.order(10)
    orders.read_until(30)
    cut()
    orders.order(5)
    for _ in range(2):
        orders.restore()
        for _ in range(2):
            orders.successor().require_refusal("--to-offset 10 ")
        orders.go_on(10, 25)


def restored_after_remade_topic(rig: Rig) -> None:
    orders = BackedUp(rig, "outlived")
    orders.remake_topic()
    orders.order(5)
    orders.reset(0)
    orders.read_until(25)
    orders.restore()
    for _ in range(2):
        orders.successor().require_refusal("may be gone")
    orders.go_on(0, 15)


def restored_skip(rig: Rig) -> None:
    """The offset is lowered for the group, but raised for the restored space."""
    orders = BackedUp(rig, "overshot")
    orders.restore()
    require(orders.go_on(15, 15).said("skipping offsets 10 to 14"), "it skipped without a word")


def restored_twice(rig: Rig) -> None:
    """A restored space is backed up before its `kafka out` starts, and then uses the number of the
    open batch for another tuple. That batch was never sent."""
    orders = Orders(rig, "handed-down")

    def write(number: int) -> None:
        orders.blackboard("write", "Order", f'{{"key":1,"number":{number}}}')

    def back_up(name: str) -> None:
        orders.blackboard("backup", orders.folder / name)

    def restore(name: str) -> None:
        orders.blackboard("drop")
        rig.blackboard("restore", orders.folder / name)

    def drain(*flags: str) -> list[int]:
        writer = orders.connector("out", "Order", *flags)
        until("the bag is empty", lambda: writer.require_alive() or orders.count() == 0)
        writer.stop(signal.SIGTERM)
        return [json.loads(it[1])["number"] for it in rig.dump(orders.name, 1)]

    orders.admin("configure", 0, "max.message.bytes=70")
    write(1)
    orders.connector("out").require_refusal("larger than")
    orders.admin("configure", 0, "max.message.bytes=100000")
    back_up("first")
    restore("first")
    back_up("second")
    orders.blackboard("take", "Order")
    write(2)
    require(drain("--restored") == [2], "the first copy sent something else")
    restore("second")
    require(drain("--restored") == [2, 1], "a tuple that was never sent is gone")

    # This space's own open batch is sent after its backup, so its copy must not send it.
    orders.admin("configure", 0, "max.message.bytes=70")
    write(3)
    orders.connector("out", "Order", "--restored").require_refusal("larger than")
    orders.admin("configure", 0, "max.message.bytes=100000")
    back_up("third")
    drain("--restored")
    restore("third")
    require(drain("--restored") == [2, 1, 3], "a batch was sent twice")

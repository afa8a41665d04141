"""What may befall `meridian traffic --kafka`. No row may be skipped, or undo a later one."""

import json
import re
import signal
import time
from pathlib import Path

from rig import Broken, Process, Rig, free_ports, require, run, say, shifted_clock, until
from traffic import HTTP, Relay, Traffic


def late_successor(rig: Rig) -> None:
    """By then the cluster has forgotten the last request's idempotency key."""
    traffic(rig, 20 * 60)


def traffic(rig: Rig, takeover_seconds: int = 0) -> None:
    roads = Traffic(rig)
    relay = Relay(roads.url)
    backup = rig.folder / "roads.backup"

    def reader(*flags: str, **environment: str) -> Process:
        url = f"http://127.0.0.1:{relay.server_port}"
        command = [roads.meridian, "traffic", "--url", url, *rig.kafka, "--topic", "rows"]
        return rig.spawn("mishap-traffic", *command, *flags, **environment)

    def await_weights(weights: dict[int, int]) -> None:
        until(f"the edges weigh {weights}", lambda: roads.observe() or roads.seen == weights)

    rig.admin("create", "rows", 1)
    rig.blackboard("backup", backup, "--space", "meridian")

    say("traffic: a reader's clock is hours ahead")
    follower = reader(**shifted_clock("+8h"))
    until("it names the clock", lambda: follower.require_alive() or follower.said("ahead of"))
    follower.stop()

    say("traffic: a reader dies before it hears that its row is saved, and another writer follows")
    follower = reader()
    relay.after_next.append(follower.stop)
    rig.produce("rows", ["1\t1,2,6"])
    await_weights({1: 6})
    until("it is dead", lambda: follower.child.poll() is not None)
    HTTP.open(roads.url + "/v1/traffic", b"1,2,7").close()
    await_weights({1: 7})
    time.sleep(takeover_seconds)
    rig.produce("rows", ["2\t2,3,6"])
    # Like a delay, another flag leaves the successor no idempotency key to go by.
    follower = reader() if takeover_seconds else reader("--add")
    await_weights({1: 7, 2: 6})

    say("traffic: the group's offsets expire")
    follower.stop(signal.SIGTERM)
    rig.admin("forget-group", "meridian-rows")
    rig.produce("rows", ["2\t2,3,7"])
    follower = reader()
    await_weights({1: 7, 2: 7})

    say("traffic: the map is released again")
    run(roads.meridian, "load", "--cluster", rig.cluster, "--replace")
    rig.produce("rows", ["2\t2,3,8"])
    await_weights({1: 7, 2: 8})

    say("traffic: an operator has the last row read again")
    follower.stop(signal.SIGTERM)
    HTTP.open(roads.url + "/v1/traffic", b"2,3,5").close()
    until("that shows", lambda: roads.seen.clear() or roads.observe() or roads.seen.get(2) == 5)
    rig.admin("reset-group", "meridian-rows", 3, "rows")
    follower = reader()
    await_weights({1: 7, 2: 8})

    say("traffic: the space is restored from a backup that lacks those rows")
    rig.admin("watch-group", "meridian-rows", 4)
    rig.blackboard("drop", "--space", "meridian")
    rig.blackboard("restore", backup)
    follower.require_alive()
    rig.produce("rows", ["3\t3,4,9"])
    follower.require_refusal("Use another --group")
    reader().require_refusal("Use another --group")
    roads.seen = {}
    follower = reader("--group", "anew")
    await_weights({1: 6, 2: 8, 3: 9})
    follower.stop(signal.SIGTERM)

    say("traffic: a reader goes on where a backup ends, though the last one ran on")
    HTTP.open(roads.url + "/v1/traffic", b"1,2,7").close()
    await_weights({1: 7, 2: 8, 3: 9})
    backup.unlink()
    rig.blackboard("backup", backup, "--space", "meridian")
    follower = reader("--group", "anew")
    rig.produce("rows", ["2\t2,3,9"])
    rig.admin("watch-group", "anew", 6)
    rig.blackboard("drop", "--space", "meridian")
    rig.blackboard("restore", backup)
    rig.produce("rows", ["4\t4,5,9"])
    follower.require_refusal("Use another --group")
    follower = reader("--group", "anew", "--restored")
    await_weights({1: 7, 2: 9, 3: 9, 4: 9})
    follower.stop(signal.SIGTERM)

    say("traffic: a backlog takes longer to send than a request may")
    relay.seconds_per_byte = 0.011
    rig.produce("rows", ["3\t3,4,10"] * 150)
    follower = reader("--group", "anew")
    await_weights({1: 7, 2: 9, 3: 10, 4: 9})
    relay.seconds_per_byte = 0
    rig.admin("watch-group", "anew", 157)
    follower.stop(signal.SIGTERM)

    say("traffic: so does a dead reader's last request, which its successor must repeat whole")
    rig.produce("rows", ["3\t3,4,11"] * 150)
    follower = reader("--group", "anew")
    relay.after_next.append(follower.stop)
    until("it is dead", lambda: follower.child.poll() is not None)
    relay.seconds_per_byte = 0.011
    rig.produce("rows", ["4\t4,5,11"])
    follower = reader("--group", "anew")
    await_weights({1: 7, 2: 9, 3: 11, 4: 11})
    follower.stop(signal.SIGTERM)


class OwnRoads(Traffic):
    """A map in a cluster of its own, whose topics' groups have their names."""

    def __init__(self, shared: Rig, name: str) -> None:
        rig, self.node = shared.with_own_node(name)
        super().__init__(rig)
        self.relay = Relay(self.url)
        self.backup = rig.folder / "roads.backup"
        until("the service answers", lambda: self.status("space_id"))

    def follow(self, topic: str, *flags: str) -> Process:
        words = "--url", f"http://127.0.0.1:{self.relay.server_port}", *self.rig.kafka, *flags
        command = self.meridian, "traffic", "--topic", topic, "--group", topic, *words
        return self.rig.spawn(topic, *command)

    def status(self, field: str) -> object:
        try:
            return json.load(HTTP.open(self.url + "/v1/status")).get(field)
        except OSError:
            return None

    def weight(self, node: int) -> int | str | None:
        rows = json.load(HTTP.open(self.url + "/v1/traffic"))["rows"]
        return next((it[2] for it in rows if it[0] == node), None)

    def read(self, topic: str, end: int, *flags: str) -> None:
        reader = self.follow(topic, *flags)
        self.rig.admin("watch-group", topic, end)
        reader.stop(signal.SIGTERM)

    def back_up(self) -> None:
        self.backup.unlink(missing_ok=True)
        self.rig.blackboard("backup", self.backup, "--space", "meridian")

    def restore(self) -> None:
        former = self.status("space_id")
        self.rig.blackboard("drop", "--space", "meridian")
        self.rig.blackboard("restore", self.backup)
        until("the service follows", lambda: self.status("space_id") not in (former, None))

    def close(self) -> None:
        self.service.stop()
        self.node.stop()


def restored_after_upgrade(shared: Rig) -> None:
    """One reader idles while the rules are upgraded, and one is down until after the backup."""
    roads = OwnRoads(shared, "upgraded")
    roads.relay.has_old_rules = True
    rig, readers = roads.rig, {}
    for topic, row in ("idle", "1,2,6"), ("down", "2,3,6"):
        rig.admin("create", topic, 1)
        rig.produce(topic, [f"1\t{row}"])
        readers[topic] = roads.follow(topic)
        rig.admin("watch-group", topic, 1)
    readers["down"].stop(signal.SIGTERM)
    roads.relay.has_old_rules = False
    until("the reader stores its place", lambda: "/v1/feed-end" in roads.relay.posted, 60)
    HTTP.open(roads.url + "/v1/traffic", b"1,2,7\n2,3,7").close()
    roads.back_up()
    readers["idle"].stop(signal.SIGTERM)
    roads.restore()
    roads.follow("down", "--restored").require_refusal("does not say how far")
    rig.admin("reset-group", "down", 1, "down")
    for topic in readers:
        rig.produce(topic, ["3\t3,4,6"])
        reader = roads.follow(topic, "--restored")
        rig.admin("watch-group", topic, 2)
        reader.stop(signal.SIGTERM)
    until("the new rows show", lambda: roads.weight(3) == 6)
    require(roads.weight(1) == roads.weight(2) == 7, "rows from before the backup came again")
    roads.close()


def restored_mid_request(shared: Rig) -> None:
    """A key moved to an added partition after the backup, where a request was then cut short."""
    roads = OwnRoads(shared, "interrupted")
    rig, topic = roads.rig, "interrupted"
    rig.admin("create", topic, 1)
    roads.back_up()
    rig.produce(topic, [*["2\t2,3,6"] * 100_000, "1\t1,2,6"])
    rig.admin("grow", topic, 2)
    rig.produce(topic, ["1\t1,2,7"])
    reader = roads.follow(topic)
    rig.admin("watch-group", topic, 100_002)
    roads.relay.after_next.append(reader.stop)
    rig.produce(topic, ["1\t3,4,6"])
    until("it is dead", lambda: reader.child.poll() is not None)
    roads.restore()
    # Otherwise its successor would wait for that request, and the other partition go first.
    time.sleep(15)
    reader = roads.follow(topic, "--restored")
    rig.admin("watch-group", topic, 100_003)
    reader.stop(signal.SIGTERM)
    HTTP.open(roads.url + "/v1/traffic", b"4,5,6").close()
    until("all rows show", lambda: roads.weight(4) == 6)
    require(roads.weight(1) == 7, "an edge went back to an older row")
    roads.close()


def backup_mid_request(shared: Rig) -> None:
    """The backup has a request's row, and another feed's later one, but not the reader's place.
    Only the rules of 0.6.0 can leave that, so the relay and this case play their service."""
    roads = OwnRoads(shared, "unplaced")
    rig, topic = roads.rig, "unplaced"
    rig.admin("create", topic, 1)
    rig.produce(topic, ["2\t2,3,6"])
    roads.read(topic, 1)
    rig.produce(topic, ["1\t1,2,6"])
    roads.relay.hides_place = True
    roads.read(topic, 2)
    roads.relay.hides_place = False
    feed = bytes.fromhex(re.findall("feed=([0-9a-f]+)", roads.relay.last_target)[0].zfill(16))
    offer = {"feed": ~int.from_bytes(feed, "big", signed=True), "offset": 2}
    rig.blackboard("write", "FeedEnd", json.dumps(offer), "--space", "meridian")
    HTTP.open(roads.url + "/v1/traffic", b"1,2,7").close()
    roads.back_up()
    for end in 3, 4:
        roads.restore()
        rig.produce(topic, [f"3\t3,4,{end}"])
        roads.read(topic, end, "--restored")
        until("the new row shows", lambda: roads.weight(3) == end)
        require(roads.weight(1) == 7, "the request that was open at the backup applied again")
    roads.close()


def restored_skipped_row(shared: Rig) -> None:
    """The reader had gone on behind a skip at the backup, and the skip was taken back later."""
    roads = OwnRoads(shared, "revived")
    rig, topic = roads.rig, "revived"
    rig.admin("create", topic, 1)
    rig.produce(topic, ["1\t1,2,6"])
    roads.read(topic, 1)
    rig.produce(topic, ["2\t2,3,6", "3\t3,4,6"])
    rig.admin("reset-group", topic, 2, topic)
    roads.read(topic, 3)
    HTTP.open(roads.url + "/v1/traffic", b"1,2,7").close()
    roads.back_up()
    rig.admin("reset-group", topic, 0, topic)
    roads.read(topic, 3)
    roads.restore()
    rig.produce(topic, ["4\t4,5,6"])
    roads.read(topic, 4, "--restored")
    until("the new row shows", lambda: roads.weight(4) == 6)
    require(roads.weight(2) == 6, "the restored space lacks the row that was skipped")
    require(roads.weight(1) == 7, "a row from before the skip came again")
    roads.close()


def closure_outlasts_successor(shared: Rig) -> None:
    """A reader dies just after its row is saved, and an operator closes that road at once."""
    roads = OwnRoads(shared, "closed")
    rig, topic = roads.rig, "closed"
    rig.admin("create", topic, 1)
    first = roads.follow(topic)

    def die_and_close() -> None:
        first.stop()
        HTTP.open(roads.url + "/v1/traffic", b"1,2,closed").close()

    roads.relay.after_next.append(die_and_close)
    rig.produce(topic, ["1\t1,2,6"])
    until("the road is closed", lambda: roads.weight(1) == "closed")
    rig.produce(topic, ["2\t2,3,6"])
    roads.read(topic, 2)
    require(roads.weight(2) == 6, "the successor skipped a row")
    require(roads.weight(1) == "closed", "the successor opened the road")
    roads.close()


class TwoWays(OwnRoads):
    """Way 1 has one segment, and way 2 a thousand."""

    def write_map(self) -> Path:
        def way(name: int, nodes: range) -> str:
            refs = "".join(f'<nd ref="{it}"/>' for it in nodes)
            return f'<way id="{name}">{refs}<tag k="highway" v="primary"/></way>'

        nodes = (f'<node id="{it}" lon="{7 + it / 2000}" lat="45"/>' for it in range(1, 1003))
        town = self.rig.folder / "town.osm"
        ways = way(1, range(1, 3)) + way(2, range(2, 1003))
        town.write_text(f'<osm version="0.6">{"".join(nodes)}{ways}</osm>')
        return town


def successor_splits_backlog(shared: Rig) -> None:
    """A dead reader's last request blocked a way. With the next record it is too large."""
    roads = TwoWays(shared, "halved")
    rig, topic, others = roads.rig, "halved", "\\n2,forward,30" * 90
    was_open: list[bool] = []

    def look() -> None:
        was_open.append(json.load(HTTP.open(roads.url + "/v1/route?from=1&to=2"))["reachable"])

    rig.admin("create", topic, 1)
    rig.produce(topic, [f"1\t1,forward,{speed}{others}" for speed in (50, 0)])
    roads.relay.after_each = look
    first = roads.follow(topic, "--ways")
    roads.relay.after_next.append(first.stop)
    until("its request is saved", lambda: was_open)
    rig.produce(topic, [f"1\t2,forward,30{others}"])
    roads.read(topic, 3, "--ways")
    require(len(was_open) > 1 and not any(was_open), f"the way was open: {was_open}")
    roads.close()


def accepted_loss(shared: Rig) -> None:
    """Two of three nodes are lost for good. The group goes on, and reads nothing again."""
    roads = OwnRoads(shared, "bereft")
    rig, topic = roads.rig, "bereft"

    def join(name: int) -> Process:
        (port,) = free_ports(1)
        words = "--id", name, "--listen", f"127.0.0.1:{port}", "--data", rig.folder / f"node{name}"
        return rig.spawn(
            f"node{name}", rig.home / "blackboard", "node", "--join", rig.cluster, *words
        )

    def succeeds(*words: object) -> str:
        try:
            return rig.blackboard(*words) or "done"
        except Broken:
            return ""

    def is_replicated() -> bool:
        status = json.loads(succeeds("cluster", "status", "--json") or "{}")
        return bool(status.get("healthy")) and len(status["nodes"]) == 3

    others = [join(2), join(3)]
    until("the map has three replicas", is_replicated)
    rig.admin("create", topic, 1)
    rig.produce(topic, ["1\t1,2,6"])
    roads.read(topic, 1)
    HTTP.open(roads.url + "/v1/traffic", b"1,2,7").close()
    until("that shows", lambda: roads.weight(1) == 7)
    for node in others:
        node.stop()
    until("the loss is accepted", lambda: succeeds("cluster", "remove", 2, 3, "--accept-data-loss"))
    run(roads.meridian, "load", "--cluster", rig.cluster, "--replace", roads.write_map())
    rig.produce(topic, ["2\t2,3,6"])
    reader = roads.follow(topic)
    until("the new row shows", lambda: reader.require_alive() or roads.weight(2) == 6)
    require(reader.said("may be gone"), "it went on without a word")
    require(roads.weight(1) != 6, "a row was read again")
    reader.stop(signal.SIGTERM)
    roads.close()

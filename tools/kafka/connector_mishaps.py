"""What may change around a connector: its program, its space, its group and its own topics."""

import base64
import json
import random
import signal
import time

from orders import Orders
from rig import (
    CLIENT_SETTINGS,
    OAUTH_LOGIN,
    Process,
    Rig,
    free_ports,
    require,
    run,
    shifted_clock,
    until,
)


def deploy(rig: Rig) -> None:
    orders = Orders(rig, "deploy")
    reader = orders.connector()
    orders.order(10)
    orders.admin("watch-group", 10)
    orders.deploy(", long tip")
    orders.produce({"key": it, "number": it, "tip": 1} for it in range(10))
    orders.admin("watch-group", 20)
    require(orders.count() == 20 and not reader.said("set aside"), "good records were rejected")
    reader.stop(signal.SIGTERM)


def older_record(rig: Rig) -> None:
    """Only a node can tell that such a record would lose a stored field."""
    orders = Orders(rig, "older")
    orders.deploy(", long tip")
    orders.blackboard("write", "Van", '{"key":0,"load":{"kilos":1,"tip":1}}')
    older = {"key": 0, "load": {"kilos": 2}}
    vans = [{"key": it, "load": {"kilos": 1, "tip": 1}} for it in range(1, 100)]
    orders.produce([*vans[:40], older, *vans[40:]])
    reader = orders.connector("in", "Van")
    orders.await_count(reader, 100, "Van")
    rig.require_set_aside(orders.name, {json.dumps(older): "would lose"})
    reader.stop(signal.SIGTERM)


def forbidden_record(rig: Rig) -> None:
    orders = Orders(rig, "refunds")
    refund = {"key": 10, "cents": -1}
    bills = [{"key": it, "cents": 1} for it in range(20)]
    orders.produce([*bills[:10], refund, *bills[10:]])
    reader = orders.connector("in", "Bill")
    orders.await_count(reader, 20, "Bill")
    rig.require_set_aside(orders.name, {json.dumps(refund): "no refunds"})
    reader.stop(signal.SIGTERM)
    require(orders.count("Bill") == 20, "the forbidden record was stored")


def deleted_rejects(rig: Rig) -> None:
    orders = Orders(rig, "rejects")
    reader = orders.connector()
    for count in 1, 2:
        rig.produce(orders.name, ["0\tbad"])
        orders.order(1)
        orders.await_count(reader, count)
        rig.admin("delete", "rejects.rejected")
        rig.admin("delete", "rejects.readers")
    orders.admin("delete")
    reader.require_refusal("was deleted")


def large_reject(rig: Rig) -> None:
    orders = Orders(rig, "large")
    orders.admin("configure", 0, "max.message.bytes=5000000")
    junk = base64.b64encode(random.randbytes(1_500_000)).decode()
    rig.produce(orders.name, [f"0\t{junk}"])
    reader = orders.connector()
    orders.admin("watch-group", 1)
    require(next(iter(rig.dump("large.rejected", 1)))[:2] == ["0", junk], "the copy is not whole")
    rig.admin("configure", "large.rejected", 0, "max.message.bytes=100000")
    rig.produce(orders.name, [f"0\t{junk}"])
    reader.require_refusal("max.message.bytes")


def set_in_key(rig: Rig) -> None:
    orders = Orders(rig, "trips")
    orders.blackboard("write", "Trip", '[{"from":1,"to":2},{"from":2,"to":1}]')
    writer = orders.connector("out", "Trip")
    require(len({it[0] for it in rig.dump("trips", 2)}) == 1, "one key has two texts")
    writer.stop(signal.SIGTERM)


def forbidden_topic(rig: Rig) -> None:
    orders = Orders(rig, "forbidden")
    orders.admin("allow-only", 0, "read")
    orders.blackboard("write", "Order", '{"key":1,"number":1}')
    orders.connector("out").require_refusal("Not authorized")
    orders.blackboard("take", "Order")


def least_rights(rig: Rig) -> None:
    """The rights to topics that docs/kafka.md lists suffice, at the first start."""
    orders = Orders(rig, "least", 2)
    rig.admin("create", "least-out", 1)
    for topic, rights in {
        "least": "read",
        "least.readers": "create read write",
        "least.rejected": "create write",
        "least-out": "write",
        "least-out.progress": "create read write",
    }.items():
        rig.admin("allow-only", topic, 0, *rights.split())
    reader = orders.connector()
    rig.produce("least", ["1\tbad", "abort\tbad", '1\t{"key":1,"number":1}'], "transact")
    orders.order(10)
    orders.await_count(reader, 11)
    writer = orders.connector("out", "Order", "--topic", "least-out", "--group", "least-out")
    until("all are sent", lambda: writer.require_alive() or orders.count() == 0)
    for process in reader, writer:
        process.stop(signal.SIGTERM)


def oauth(rig: Rig) -> None:
    orders = Orders(rig, "oauth")
    orders.order(1)
    reader = orders.connector(
        settings=f"sasl.mechanism=OAUTHBEARER\nsasl.jaas.config={OAUTH_LOGIN}"
    )
    orders.await_count(reader, 1)
    reader.stop(signal.SIGTERM)


def restore(rig: Rig) -> None:
    orders = Orders(rig, "restore")
    rig.admin("create", "restore-out", 1)

    def writer() -> Process:
        return orders.connector("out", "Order", "--topic", "restore-out", "--group", "restore-out")

    orders.order(10)
    orders.read_until(10)
    orders.blackboard("backup", orders.folder / "backup")
    sending = writer()
    until("all are sent", lambda: sending.require_alive() or orders.count() == 0)
    sending.stop(signal.SIGTERM)
    orders.blackboard("drop")
    rig.blackboard("restore", orders.folder / "backup")
    for group in "restore", "restore-out":
        rig.admin("forget-group", group)
    for process in orders.connector(), writer():
        process.require_refusal("Use another --group")
    orders.reset(0)
    orders.connector().require_refusal("Use another --group")


def resumed_restore(rig: Rig) -> None:
    """Both connectors go on from where a backup ends, though their groups had come further."""
    orders = Orders(rig, "resumed", 2)
    rig.admin("create", "resumed-out", 1)
    outward = "out", "Order", "--topic", "resumed-out", "--group", "resumed-out"

    def send_all(*flags: str) -> None:
        sending = orders.connector(*outward, *flags)
        until("all are sent", lambda: sending.require_alive() or orders.count() == 0)
        sending.stop(signal.SIGTERM)

    orders.connector("in", "Order", "--restored").require_refusal("was not restored")
    orders.order(10)
    orders.read_until(10)
    send_all()
    orders.blackboard("backup", orders.folder / "backup")
    orders.order(20)
    orders.read_until(20)
    orders.blackboard("drop")
    rig.blackboard("restore", orders.folder / "backup", "--partitions", 3)
    reader = orders.connector("in", "Order", "--restored")
    orders.await_count(reader, 20)
    reader.stop(signal.SIGTERM)
    require(orders.count() == 20, "records from before the backup were read again")
    send_all("--restored")
    orders.order(10)
    orders.read_until(10)
    send_all()


def restored_start(rig: Rig) -> None:
    """What an operator has skipped stays so, though no record came before the backup."""
    orders = Orders(rig, "skipped")
    orders.order(10)
    orders.read_until(10)
    orders.order(10)
    orders.reset(20)
    reader = orders.connector()
    orders.admin("await-note")
    reader.stop(signal.SIGTERM)
    orders.blackboard("backup", orders.folder / "backup")
    orders.blackboard("drop")
    rig.blackboard("restore", orders.folder / "backup")
    for direction in "in", "out":
        stranger = orders.connector(direction, "Order", "--restored", "--group", f"new-{direction}")
        stranger.require_refusal("knows no progress")
    orders.order(1)
    reader = orders.connector("in", "Order", "--restored")
    orders.admin("watch-group", 21)
    reader.stop(signal.SIGTERM)
    require(orders.count() == 11, "skipped records were read")


def restored_withdrawn_skip(rig: Rig) -> None:
    """The backup knows of a skip, which an operator has taken back since."""
    orders = Orders(rig, "withdrawn")
    orders.order(10)
    orders.read_until(10)
    orders.order(10)
    orders.reset(20)
    reader = orders.connector()
    orders.admin("await-note")
    reader.stop(signal.SIGTERM)
    orders.blackboard("backup", orders.folder / "backup")
    orders.reset(15)
    orders.read_until(15)
    orders.blackboard("drop")
    rig.blackboard("restore", orders.folder / "backup")
    orders.order(1)
    reader = orders.connector("in", "Order", "--restored")
    orders.admin("watch-group", 21)
    reader.stop(signal.SIGTERM)
    require(orders.count() == 16, "the restored space did not go on at the lowered offset")


def corrected_start(rig: Rig) -> None:
    """A group's first offset was set too high, and a reader has run there."""
    orders = Orders(rig, "corrected")
    orders.order(10)
    orders.reset(10)
    reader = orders.connector()
    orders.admin("await-note")
    reader.stop(signal.SIGTERM)
    orders.reset(5)
    orders.order(1)
    reader = orders.connector()
    orders.admin("watch-group", 11)
    reader.stop(signal.SIGTERM)
    require(orders.count() == 6, "records that were never saved were skipped")


def corrected_skip(rig: Rig) -> None:
    """The same for a group that has read. Each offset that skips or is ignored gets a line."""
    orders = Orders(rig, "unskipped")

    def start_at(offset: int) -> Process:
        orders.reset(offset)
        reader = orders.connector()
        orders.admin("await-note")
        return reader

    orders.order(1)
    orders.read_until(1)
    orders.order(9)
    too_high = start_at(10)
    too_high.stop(signal.SIGTERM)
    reader = start_at(5)
    orders.admin("watch-group", 10)
    reader.stop(signal.SIGTERM)
    require(orders.count() == 6, "records that were never saved were skipped")
    require(too_high.said("skipping offsets 1 to 9"), "it skipped records without a word")
    too_low = start_at(0)
    too_low.stop(signal.SIGTERM)
    require(too_low.said("reading goes on at 10"), "it ignored an offset without a word")


def restored_growth(rig: Rig) -> None:
    """The offsets that the old space reached say nothing of which records are still to come."""
    orders = Orders(rig, "regrown", 12)
    keys = range(240)
    orders.produce({"key": it, "number": -1} for it in keys)
    orders.read_until(len(keys))
    orders.blackboard("backup", orders.folder / "backup")
    orders.produce({"key": it, "number": 0} for it in keys)
    orders.admin("grow", 16)
    orders.produce({"key": it, "number": 1} for it in keys)
    orders.read_until(3 * len(keys))
    orders.blackboard("drop")
    rig.blackboard("restore", orders.folder / "backup")
    reader = orders.connector("in", "Order", "--restored")
    orders.await_count(reader, 3 * len(keys))
    reader.stop(signal.SIGTERM)
    stored = map(json.loads, orders.blackboard("read", "Order", "--limit", 1000).splitlines())
    last = {it["key"]: it["number"] for it in stored}
    require(last == dict.fromkeys(keys, 1), "a key's records were swapped")


def rivals(rig: Rig) -> None:
    """Two connections get their first partitions of one group together."""
    orders = Orders(rig, "late", 0)
    both = {kind: orders.connector("in", kind) for kind in ("Order", "Van")}
    until("both wait", lambda: all(it.said("no topic") for it in both.values()))
    orders.admin("create", 4)
    until("one is refused", lambda: any(it.child.poll() for it in both.values()))
    winner, loser = sorted(both, key=lambda it: both[it].child.poll() or 0)
    both[loser].require_refusal("Use another --group")
    until("the other has all", lambda: both[winner].said("late-0, late-1, late-2, late-3"))
    both[winner].stop(signal.SIGTERM)
    orders.connector("in", loser).require_refusal("Use another --group")


def new_protocol(rig: Rig) -> None:
    orders = Orders(rig, "protocol", 4)
    copies = []
    for count in range(10, 40, 10):
        copies.append(orders.connector(settings="group.protocol=consumer"))
        until("it has joined", lambda: copies[-1].said("Working on"))
        orders.order(10)
        orders.await_count(copies[0], count)
    for copy in copies:
        copy.stop(signal.SIGTERM)


def no_connection(rig: Rig) -> None:
    orders = Orders(rig, "unconnected")
    nowhere = ["--kafka", f"127.0.0.1:{free_ports(1)[0]}"]
    brief = "default.api.timeout.ms=2000\nrequest.timeout.ms=1000"
    wrong = CLIENT_SETTINGS.replace('password="test"', 'password="other"')
    for direction in "in", "out":
        orders.connector(direction, "Order", *nowhere, settings=brief).require_refusal("Timed out")
        orders.connector(direction, settings=wrong).require_refusal(
            "blackboard: Authentication failed"
        )


def lost_progress(rig: Rig, name: str = "sink") -> None:
    orders, progress = Orders(rig, name), f"{name}.progress"

    def write() -> None:
        orders.blackboard("write", "Order", '{"key":1,"number":1}')

    def await_sent(count: int) -> None:
        require(len(list(rig.dump(name, count))) == count, "records were lost or doubled")
        until("the bag is empty", lambda: orders.count() == 0)

    write()
    writer = orders.connector("out")
    await_sent(1)
    synced = run(*rig.topics("setting", progress, 0, "flush.messages"))
    require(synced.strip() == "1", "a power cut could take the progress back")
    rig.admin("grow", progress, 8)
    writer.require_refusal("more partitions")
    rig.admin("delete", progress)

    write()
    writer = orders.connector("out")
    await_sent(2)
    orders.admin("configure", 0, "max.message.bytes=70")
    write()
    writer.require_refusal("larger than")
    orders.admin("configure", 0, "max.message.bytes=100000")
    rig.admin("delete", progress)
    orders.connector("out").require_refusal("--resend")
    writer = orders.connector("out", "Order", "--resend")
    await_sent(3)
    rig.admin("delete", progress)
    writer.require_refusal("was deleted")


def fast_clock(rig: Rig) -> None:
    orders = Orders(rig, "early")
    orders.order(10)
    reader = orders.connector(**shifted_clock("+8h"))
    orders.await_count(reader, 10)
    reader.stop()


def quota(rig: Rig) -> None:
    """The first batches take longer than the minute that Kafka usually gives a transaction."""
    orders = Orders(rig, "throttled")
    fields = [f"temperatureOfSensor{it}" for it in range(30)]
    orders.deploy("".join(f", int {it}" for it in fields))
    command = [rig.home / "blackboard", "write", "Order", "--space", orders.name]
    filler = rig.spawn("filler", *command, "--cluster", rig.cluster)
    filler.write(
        json.dumps({"key": it, "number": it, **dict.fromkeys(fields, 21)}) for it in range(39_000)
    )
    filler.finish()
    orders.admin("quota", 250_000)
    writer = orders.connector("out", settings=f"client.id={orders.name}")
    until(
        "half has left",
        lambda: writer.require_alive() or time.sleep(5) or orders.count() < 19_500,
        300,
    )
    writer.stop()

"""What Kafka may forget or lose while a connector is away. It must go on exactly, or refuse."""

import signal
import time

from events import connector
from rig import HERE, Process, Rig, require, run, say, until
from traffic import Traffic

SPACE = ["--space", "echo"]


def positions(rig: Rig, count: int) -> None:
    rig.produce("source", (f'1\t{{"vehicle":1,"at":{i},"speed":0}}' for i in range(count)))


def stored(rig: Rig) -> int:
    return int(rig.blackboard("count", "Position", *SPACE))


def reader(rig: Rig) -> Process:
    return connector(rig, "mishap-in", "in", "Position", "source", "--group", "in")


def writer(rig: Rig, *more: str) -> Process:
    return connector(rig, "mishap-out", "out", "Counted", "sink", "--group", "out", *more)


def read_until(rig: Rig, count: int) -> None:
    process = reader(rig)
    until(f"{count} are stored", lambda: process.require_alive() or stored(rig) >= count)
    process.stop(signal.SIGTERM)
    require(stored(rig) == count, "records were doubled")


def check_reading(rig: Rig) -> None:
    positions(rig, 100)
    read_until(rig, 100)

    say("the group's offsets expire")
    rig.admin("forget-group", "in")
    positions(rig, 10)
    read_until(rig, 110)

    say("the topic is made again")
    rig.admin("delete", "source")
    rig.admin("create", "source", 1)
    positions(rig, 5)
    read_until(rig, 115)

    say("the topic is made again, and outgrows the position of a paused reader")
    paused = reader(rig)
    positions(rig, 5)
    until("it has read them", lambda: stored(rig) == 120)
    paused.child.send_signal(signal.SIGSTOP)
    rig.admin("delete", "source")
    rig.admin("create", "source", 1)
    positions(rig, 30)
    paused.child.send_signal(signal.SIGCONT)
    paused.require_refusal("made again")
    read_until(rig, 150)

    say("another connection uses the group")
    other = connector(rig, "mishap-other", "in", "Event", "source", "--group", "in")
    other.require_refusal("Use another --group")

    say("unread records expire, and then the offsets too")
    positions(rig, 5)
    rig.admin("empty", "source")
    reader(rig).require_refusal("deleted or lost")
    rig.admin("forget-group", "in")
    reader(rig).require_refusal("deleted or lost")


def check_rivals(rig: Rig) -> None:
    say("two connections get their first partitions of one group together")
    rivals = [
        connector(rig, f"rival-{kind}", "in", kind, "late", "--group", "rivals")
        for kind in ("Event", "Position")
    ]
    time.sleep(8)
    rig.admin("create", "late", 4)
    until("one is refused", lambda: any(it.child.poll() for it in rivals))
    winner, loser = sorted(rivals, key=lambda it: it.child.poll() or 0)
    loser.require_refusal("Use another --group")
    until("the other has all", lambda: "late-0, late-1, late-2, late-3" in winner.log.read_text())
    winner.stop(signal.SIGTERM)


def check_writing(rig: Rig) -> None:
    def write(key: str) -> None:
        rig.blackboard("write", "Event", f'{{"key":"{key}","number":1}}', *SPACE)

    def send(count: int, *flags: str) -> None:
        process = writer(rig, *flags)
        require(len(list(rig.dump("sink", count))) == count, "records were lost or doubled")
        process.stop(signal.SIGTERM)
        require(int(rig.blackboard("count", "Counted", *SPACE)) == 0, "tuples are left")

    write("a")
    send(1)

    say("a tuple is too large for the producer")
    write("b" * 2000)
    settings = rig.folder / "client.properties"
    usual = settings.read_text()
    settings.write_text(usual + "max.request.size=1000\n")
    writer(rig).require_refusal("max.request.size")
    settings.write_text(usual)

    say("the progress is lost while a batch is open")
    rig.admin("delete", "out.progress")
    writer(rig).require_refusal("--resend")
    send(2, "--resend")

    say("the password is wrong")
    settings.write_text(usual.replace('password="test"', 'password="other"'))
    for process in reader(rig), writer(rig):
        process.require_refusal("blackboard: Authentication failed")
    settings.write_text(usual)


def check_traffic(rig: Rig) -> None:
    roads = Traffic(rig)
    command = [roads.meridian, "traffic", "--url", roads.url, *rig.kafka, "--topic", "rows"]
    backup = rig.folder / "roads.backup"

    def await_weights(weights: dict[int, int]) -> None:
        until(f"the edges weigh {weights}", lambda: roads.observe() or roads.seen == weights)

    rig.admin("create", "rows", 1)
    rig.blackboard("backup", backup, "--space", "meridian")
    follower = rig.spawn("mishap-traffic", *command)
    rig.produce("rows", ["1\t1,2,7"])
    await_weights({1: 7})

    say("Meridian's map is released again")
    run(roads.meridian, "load", "--cluster", rig.cluster, "--replace")
    rig.produce("rows", ["2\t2,3,8"])
    await_weights({1: 7, 2: 8})

    say("Meridian's space is restored from a backup that lacks those rows")
    rig.blackboard("drop", "--space", "meridian")
    rig.blackboard("restore", backup)
    follower.require_alive()
    rig.produce("rows", ["3\t3,4,9"])
    follower.require_refusal("Use another --group")
    rig.spawn("mishap-traffic-again", *command).require_refusal("Use another --group")
    roads.seen = {}
    rig.spawn("mishap-traffic-anew", *command, "--group", "anew")
    await_weights({1: 7, 2: 8, 3: 9})


def check_mishaps(rig: Rig) -> None:
    rig.blackboard("deploy", *SPACE, HERE / "Echo.java")
    rig.admin("create", "source,sink", 1)
    check_reading(rig)
    check_rivals(rig)
    check_writing(rig)
    check_traffic(rig)
    say("mishaps: all held")

"""The faults. Each starts on a healthy cluster under load, and ends by undoing what it can."""

import random
import time
from collections.abc import Callable
from signal import SIGCONT, SIGSTOP, SIGTERM
from subprocess import Popen
from time import sleep
from typing import Any

from rig import SERVICE, Rig, setting, until

FAULTS = {}


def fault(
    seconds: float,
    checked: bool = True,
    last: bool = False,
    name: str | None = None,
    text: str | None = None,
) -> Callable:
    """Registers a fault, during which the load runs for `seconds`.

    Answers cannot be `checked` beside other traffic. After a `last` fault, a new cluster is built.
    """

    def add(function: Callable) -> Any:
        function.seconds, function.checked, function.last, function.__doc__ = (
            seconds,
            checked,
            last,
            text or function.__doc__,
        )
        FAULTS[name or function.__name__.replace("_", "-")] = function
        return function

    return add


def victims(rig: Rig) -> list[int]:
    """Partition 0's nodes, with its leader first. Its followers lead other partitions."""
    partitions = rig.partitions()
    rig.note(
        "leaders and replicas: " + " ".join(f"{p['leader']}{p['replicas']}" for p in partitions)
    )
    return sorted(partitions[0]["replicas"], key=lambda node: node != partitions[0]["leader"])


def on_both(name: str, seconds: float, last: bool = False) -> Callable:
    def add(function: Callable) -> Any:
        for place, role in enumerate(("leader", "follower")):
            fault(
                seconds,
                last=last,
                name=f"{name}-{role}",
                text=f"Partition 0's {role}: {function.__doc__}",
            )(lambda rig, place=place: function(rig, victims(rig)[place]))

    return add


def hold(rig: Rig, seconds: float, ask: int) -> None:
    """Waits, and notes what a node says of the cluster meanwhile."""
    end = time.monotonic() + seconds
    sleep(max(seconds - 6, 0))
    status = rig.status(ask) or {}
    rig.note(str({key: status.get(key) for key in ("healthy", "available", "problems")}))
    sleep(max(end - time.monotonic(), 0))


def finish(rig: Rig, process: Popen, seconds: float) -> None:
    until(lambda: process.poll() is not None, seconds)
    rig.note(f"the command's exit status is {process.poll()}")


@fault(15)
def calm(rig: Rig) -> None:
    """No fault."""


# Machines


@on_both("kill", 22)
def kill(rig: Rig, node: int) -> None:
    """kill -9, and a restart 6 s later."""
    rig.kill(node)
    sleep(6)
    rig.start(node)


@on_both("stop", 18)
def stop(rig: Rig, node: int) -> None:
    """SIGSTOP for 8 s."""
    rig.signal(node, SIGSTOP)
    sleep(8)
    rig.signal(node, SIGCONT)


@fault(28)
def flap(rig: Rig) -> None:
    """Partition 0's leader is frozen for 1 s in every 3, for 24 s."""
    node = victims(rig)[0]
    for _ in range(8):
        rig.signal(node, SIGSTOP)
        sleep(1)
        rig.signal(node, SIGCONT)
        sleep(2)


@fault(22)
def zone_cut(rig: Rig) -> None:
    """A zone is cut off for 10 s."""
    zone = rig.zone(victims(rig)[0])
    rig.cut(zone, [*rig.but(*zone), SERVICE])
    sleep(10)
    rig.heal()


@fault(28)
def zone_reboot(rig: Rig) -> None:
    """A zone dies silently, and boots 8 s later."""
    zone = rig.zone(victims(rig)[0])
    rig.cut(zone, [*rig.but(*zone), SERVICE])
    rig.kill(*zone)
    sleep(8)
    rig.heal()
    rig.boot(*zone)


@fault(75)
def zone_lost(rig: Rig) -> None:
    """A zone dies silently, and boots after 55 s, by when its replicas are rebuilt."""
    zone = rig.zone(victims(rig)[0])
    rig.cut(zone, [*rig.but(*zone), SERVICE])
    rig.kill(*zone)
    hold(rig, 55, rig.but(*zone)[0])
    rig.heal()
    rig.boot(*zone)


@fault(30)
def two_lost(rig: Rig) -> None:
    """Two of partition 0's nodes are killed. One restarts after 8 s, the other after 22."""
    a, b, *_ = victims(rig)
    rig.kill(a, b)
    sleep(8)
    rig.start(b)
    sleep(14)
    rig.start(a)


@fault(60)
def crash_beside_dead(rig: Rig) -> None:
    """One node dies for 50 s. After 3 s a partner crashes, and reboots at once."""
    a, b, c, *_ = victims(rig)
    rig.kill(a)
    sleep(3)
    rig.kill(b)
    rig.boot(b)
    hold(rig, 47, c)
    rig.start(a)


@fault(30)
def clean_reboot_beside_dead(rig: Rig) -> None:
    """One node dies for 20 s. After 3 s a partner stops cleanly, and reboots at once."""
    a, b, c, *_ = victims(rig)
    rig.kill(a)
    sleep(3)
    rig.kill(b, how=SIGTERM)
    rig.boot(b)
    hold(rig, 17, c)
    rig.start(a)


@fault(70, last=True)
def reboot_all_but_one(rig: Rig) -> None:
    """All nodes reboot, and one never returns. After 40 s an operator removes it."""
    lost = victims(rig)[0]
    rig.kill(*rig.members)
    rig.members.remove(lost)
    rig.boot(*rig.members)
    hold(rig, 40, rig.members[0])
    if not rig.status()["available"]:
        rig.helped = True
        finish(rig, removal := rig.operate("remove", lost), 15)
        if removal.poll():
            finish(rig, rig.operate("remove", lost, "--no-disk-restored"), 30)


@fault(45, last=True)
def small_heap(rig: Rig) -> None:
    """A node restarts with a heap of 48 MB (SMALL), and after 35 s with its usual one."""
    node, other, *_ = victims(rig)
    rig.kill(node)
    rig.heaps[node] = setting("SMALL", 48)
    rig.start(node)
    hold(rig, 35, other)
    rig.kill(node)
    del rig.heaps[node]
    rig.start(node)


# Disks


def disk_fault(name: str, mode: str, text: str, seconds: float = 12) -> None:
    def hurt(rig: Rig, node: int) -> None:
        rig.disk(node, mode)
        hold(rig, seconds, rig.but(node)[0])
        rig.disk(node, "-")

    hurt.__doc__ = f"{text}, for {seconds} s."
    on_both(name, seconds + 8)(hurt)


disk_fault("sync-hangs", "s", "its syncs hang")
disk_fault("disk-hangs", "h", "every call to its disk hangs")
disk_fault("disk-hangs-long", "h", "every call to its disk hangs", 70)
disk_fault("disk-slow", "l", "its syncs take 100 ms")
disk_fault("disk-stutters", "p", "its syncs hang for 0.9 s in every 3")
disk_fault("disk-errors", "e", "its writes and syncs return EIO")


# A node that has been full gets no replicas for ten minutes, which would spoil the next fault.
@on_both("disk-full", 38, last=True)
def disk_full(rig: Rig, node: int) -> None:
    """its disk has no free byte, for 30 s."""
    rig.fill(node)
    hold(rig, 30, rig.but(node)[0])
    rig.free(node)


@on_both("disk-low", 38, last=True)
def disk_low(rig: Rig, node: int) -> None:
    """its disk has 20 MB free, for 30 s."""
    rig.fill(node, 20)
    hold(rig, 30, rig.but(node)[0])
    rig.free(node)


@fault(68, last=True)
def disk_stays_full(rig: Rig) -> None:
    """For 60 s, something else takes every byte that partition 0's follower frees."""
    leader, node, *_ = victims(rig)
    for _ in range(120):
        rig.fill(node)
        sleep(0.5)
    hold(rig, 0, leader)
    rig.free(node)


@fault(50, last=True)
def disk_full_then_killed(rig: Rig) -> None:
    """A node's disk fills, and 1.5 s later it is killed. It returns with room after 40 s."""
    leader, node, *_ = victims(rig)
    rig.fill(node)
    sleep(1.5)
    rig.kill(node)
    hold(rig, 38, leader)
    rig.free(node)
    rig.start(node)


@fault(80)
def hung_then_dead(rig: Rig) -> None:
    """One node's syncs hang. After 50 s a partner is killed. The disk wakes 20 s later."""
    a, b, c, *_ = victims(rig)
    rig.disk(a, "s")
    hold(rig, 50, c)
    rig.kill(b)
    hold(rig, 20, c)
    rig.disk(a, "-")
    rig.start(b)


# Links


def link_fault(function: Callable) -> None:
    def hurt(rig: Rig) -> None:
        nodes = victims(rig)
        function(rig, *nodes[:3])
        hold(rig, 14, nodes[2])
        rig.heal()

    fault(20, name=function.__name__.replace("_", "-"), text=f"For 14 s, {function.__doc__}")(hurt)


@link_fault
def deaf(rig: Rig, a: int, b: int, c: int) -> None:
    """partition 0's leader receives nothing from other nodes."""
    rig.drop(rig.but(a), [a])


@link_fault
def mute(rig: Rig, a: int, b: int, c: int) -> None:
    """nothing from partition 0's leader reaches other nodes."""
    rig.drop([a], rig.but(a))


@link_fault
def cut_two_zones(rig: Rig, a: int, b: int, c: int) -> None:
    """two zones cannot reach each other, and the third reaches both."""
    rig.cut(rig.zone(a), rig.zone(b))


@link_fault
def cut_all_but_one(rig: Rig, a: int, b: int, c: int) -> None:
    """partition 0's leader reaches one follower, and no other node or service."""
    rig.cut([a], [*rig.but(a, c), SERVICE])


@link_fault
def cut_service(rig: Rig, a: int, b: int, c: int) -> None:
    """the service cannot reach one zone."""
    rig.cut([SERVICE], rig.zone(a))


@link_fault
def cut_islands(rig: Rig, a: int, b: int, c: int) -> None:
    """the nodes fall into two halves, which only one link joins."""
    half = [a, b, c]
    *rest, bridge = sorted(rig.but(*half), key=lambda node: node in rig.zone(a))
    rig.cut([a, b], [bridge, *rest])
    rig.cut([c], rest)


@link_fault
def loss_one(rig: Rig, a: int, b: int, c: int) -> None:
    """partition 0's leader loses 5% (LOSS) of its packets, each way."""
    rig.cut([a], [*rig.but(a), SERVICE], setting("LOSS", 5))


@link_fault
def loss_one_heavy(rig: Rig, a: int, b: int, c: int) -> None:
    """partition 0's leader loses 25% of its packets, each way."""
    rig.cut([a], [*rig.but(a), SERVICE], 25)


@link_fault
def loss_all(rig: Rig, a: int, b: int, c: int) -> None:
    """every link loses 5% (LOSS) of its packets."""
    rig.drop([*rig.members, SERVICE], [*rig.members, SERVICE], setting("LOSS", 5))


@fault(60)
def large_packets_node(rig: Rig) -> None:
    """For 30 s, partition 0's leader can send no packet of over 1,500 bytes."""
    a, b, *_ = victims(rig)
    rig.drop([a], [*rig.but(a), SERVICE], over_bytes=1500)
    hold(rig, 30, b)
    rig.heal()


@fault(42)
def large_packets_link(rig: Rig) -> None:
    """For 30 s, packets of over 1,500 bytes from partition 0's leader to one follower are lost."""
    a, b, c, *_ = victims(rig)
    rig.drop([a], [b], over_bytes=1500)
    hold(rig, 30, c)
    rig.heal()


@fault(30)
def large_packets_service(rig: Rig) -> None:
    """For 20 s, packets of over 1,500 bytes from partition 0's leader to the service are lost."""
    a, b, *_ = victims(rig)
    rig.drop([a], [SERVICE], over_bytes=1500)
    hold(rig, 20, b)
    rig.heal()


@fault(24)
def hung_beside_cut(rig: Rig) -> None:
    """For 16 s, partition 0's leader has its syncs hang, and its link to one follower cut."""
    a, b, c, *_ = victims(rig)
    rig.cut([a], [b])
    rig.disk(a, "s")
    hold(rig, 16, c)
    rig.disk(a, "-")
    rig.heal()


# Operations and load


@fault(45)
def service_restart(rig: Rig) -> None:
    """The only service is killed, and started again at once."""
    rig.kill(SERVICE)
    rig.start(SERVICE)
    until(rig.ready, 60)
    rig.note("the service is ready")


@fault(60)
def rolling_restart(rig: Rig) -> None:
    """Every node restarts in turn, as soon as `cluster can-stop` allows."""
    for node in rig.members:
        rig.need(lambda: rig.operate("can-stop", node).wait() == 0, "can-stop never agreed")
        rig.kill(node, how=SIGTERM)
        rig.start(node)


@fault(45)
def grow_and_drain(rig: Rig) -> None:
    """A node joins. After 15 s partition 0's leader is drained."""
    old = victims(rig)[0]
    new = next(node for node in range(max(rig.members) + 1, SERVICE) if node % 3 == old % 3)
    rig.start(new)
    rig.members.append(new)
    sleep(15)
    finish(rig, rig.operate("drain", old), 90)
    rig.members.remove(old)


def begin_release(rig: Rig) -> Popen:
    rig.note("a release begins")
    return rig.command(
        "meridian",
        "load",
        "--cluster",
        rig.addresses(),
        "--replace",
        *rig.graph,
        "--scratch",
        rig.work,
    )


@fault(35)
def release(rig: Rig) -> None:
    """A map release."""
    finish(rig, begin_release(rig), 240)


@fault(45)
def release_and_kill(rig: Rig) -> None:
    """A map release. After 8 s partition 0's leader is killed, and it restarts 10 s later."""
    node, loader = victims(rig)[0], begin_release(rig)
    sleep(8)
    rig.kill(node)
    sleep(10)
    rig.start(node)
    finish(rig, loader, 240)


@fault(45)
def release_and_cut(rig: Rig) -> None:
    """A map release. After 8 s two zones lose each other, until it ends."""
    (a, b, *_), loader = victims(rig), begin_release(rig)
    sleep(8)
    rig.cut(rig.zone(a), rig.zone(b))
    finish(rig, loader, 120)
    rig.heal()


@fault(55)
def release_and_two_lost(rig: Rig) -> None:
    """A map release. After 4 s two of partition 0's nodes are frozen for 35 s."""
    (a, b, *_), loader = victims(rig), begin_release(rig)
    for pause, how in (4, SIGSTOP), (35, SIGCONT):
        sleep(pause)
        rig.signal(a, how)
        rig.signal(b, how)
    finish(rig, loader, 240)


@fault(40)
def release_and_stop(rig: Rig) -> None:
    """A map release that begins as one node freezes, until it ends."""
    rig.signal(node := victims(rig)[0], SIGSTOP)
    finish(rig, begin_release(rig), 120)
    rig.signal(node, SIGCONT)


def overload(times: int) -> None:
    def hurt(rig: Rig) -> None:
        finish(
            rig,
            rig.command(
                "meridian",
                "bench",
                *rig.graph,
                "--url",
                rig.url,
                "--seed",
                1,
                "--seconds",
                20,
                "--warm-up",
                1,
                "--rate",
                (times - 1) * setting("RATE", 1500),
                "--checks",
                0,
            ),
            120,
        )

    text = f"A second driver brings updates and lookups to {times} times their rate, for 20 s."
    fault(45, checked=False, name=f"overload-{times}x", text=text)(hurt)


overload(5)
overload(30)


@fault(18, checked=False)
def dump(rig: Rig) -> None:
    """A feed sends new weights for a tenth of all edges at once."""
    with open(f"{rig.work}/dump.csv", "w") as file:
        for edge in random.sample(rig.edges, len(rig.edges) // 10):
            tail, head, weight = edge.split()
            print(f"{tail},{head},{int(int(weight) * random.uniform(1, 3))}", file=file)
    finish(rig, rig.command("meridian", "traffic", "--url", rig.url, file.name), 120)

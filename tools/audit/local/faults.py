"""The faults. Each one harms a healthy cluster, waits, and then takes its hands off."""

import random
import shutil
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from commands import HOME
from local.cluster import SERVICES
from record import now

# A node is marked down after 5 s, a call gets 503 after 8 s, and rebuilding starts after 35 s.
SHORT_SECONDS = 6
LONG_SECONDS = 9
REBUILD_SECONDS = 40
MOVE_SECONDS = 120
LOAD_BYTES = 500_000
WIDE_SPACE = "audit-ballots"

NAMES = [
    "kill_one",
    "kill_majority",
    "kill_all",
    "reboot_all",
    "pause_one",
    "cut_one",
    "cut_one_way",
    "cut_all",
    "split",
    "wipe",
    "restore",
    "forgetful_majority",
    "add_and_drain",
    "kill_service",
    "lose_for_long",
    "lose_for_good",
    "lose_two",
    "lose_two_of_five",
    "damage",
    "change_address",
    "rolling_restart",
]
DISK_NAMES = ["power_one", "power_majority", "power_all", "stall_disk", "stall_majority", "fill"]
# Filling large heaps would take minutes, and more than the disks hold.
SMALL_HEAP_NAMES, SMALL_HEAP_MB = ["fill_heap"], 1024


class Faults:
    def __init__(self, cluster, recorder, seed):
        self.cluster, self.network, self.recorder = cluster, cluster.network, recorder
        self.random = random.Random(seed)
        for slot in cluster.members:
            self.copy_disk(slot)

    def shuffled(self):
        return self.random.sample(self.cluster.members, len(self.cluster.members))

    @contextmanager
    def window(self, op, **notes):
        # Bytes that had passed a proxy before a cut may still be on their way.
        time.sleep(0.2)
        begin = now()
        yield
        self.recorder.add(op, begin=begin, end=now(), **notes)

    def hold(self, op, seconds):
        with self.window(op):
            time.sleep(seconds)

    def start(self, slots):
        for slot in slots:
            self.cluster.start(slot)

    @contextmanager
    def own_space(self, name: str, program: str, query: str = "") -> Iterator[str]:
        """A space for the time of one fault. If the fault fails, it stays."""
        space, source = f"/v1/spaces/{name}", (HOME / "audit/programs" / program).read_text()
        path = f"{space}?source={program}{query}"
        self.cluster.caller().call("deploy", "PUT", path, source, timeout=60)
        yield space
        self.cluster.caller().call("drop", "DELETE", space, answers=(200, 404), timeout=60)

    def kill_one(self):
        victim = self.shuffled()[0]
        dead = self.cluster.numbers()[victim]
        group = next(group for group in self.groups_of_three() if dead in group)
        self.cluster.kill(victim)
        self.hold("one.lost", SHORT_SECONDS)
        self.must_refuse("can-stop", next(number for number in group if number != dead))
        self.start([victim])

    def groups_of_three(self):
        spaces = self.cluster.groups()
        return [group for name in spaces if name != WIDE_SPACE for group in spaces[name]]

    def must_refuse(self, *words):
        done = self.cluster.operate(*words)
        self.recorder.add(
            "unsafe", words=words, exit=done.returncode, said=done.stdout + done.stderr
        )

    def await_placement(self, number, holds):
        """Waits until a node holds some replicas, or none, and records where they all are."""
        end = now() + MOVE_SECONDS
        while True:
            groups = self.groups_of_three()
            settled = all(len(group) == 3 for group in groups)
            if settled and any(number in group for group in groups) == holds or now() > end:
                return self.recorder.add("placement", node=number, holds=holds, groups=groups)
            time.sleep(0.5)

    def kill_majority(self):
        victims = self.shuffled()[1:]
        self.cluster.kill(*victims)
        with self.window("outage"):
            begin = now()
            healthy = self.cluster.status()["healthy"]
            self.recorder.add("status", seconds=now() - begin, healthy=healthy)
            time.sleep(max(0, begin + LONG_SECONDS - now()))
        self.start(victims)

    def kill_all(self):
        self.cluster.kill(*self.cluster.members)
        self.start(self.shuffled())

    def reboot_all(self):
        self.cluster.kill(*self.cluster.members)
        for slot in self.shuffled():
            self.cluster.forget_memory(slot)
            self.start([slot])

    def pause_one(self):
        victim = self.shuffled()[0]
        self.cluster.pause(victim)
        self.hold("one.lost", LONG_SECONDS)
        self.cluster.resume(victim)

    def cut_one(self):
        victim, *others = self.shuffled()
        self.network.cut(between([victim], [*others, *SERVICES]))
        self.hold("one.lost", LONG_SECONDS)
        self.network.heal()

    def cut_one_way(self):
        victim, *others = self.shuffled()
        for pairs in [(victim, other) for other in others], [(other, victim) for other in others]:
            self.network.cut(pairs)
            time.sleep(SHORT_SECONDS * 0.7)
        self.network.heal()

    def cut_all(self):
        self.network.cut(between(self.cluster.members, self.cluster.members))
        self.hold("outage", SHORT_SECONDS)
        self.network.heal()

    def split(self):
        slots, services = self.shuffled(), self.random.sample(list(SERVICES), len(SERVICES))
        self.network.cut(between(slots[:2] + services[:4], slots[2:] + services[4:]))
        time.sleep(SHORT_SECONDS)
        self.network.heal()

    def wipe(self):
        victim = self.shuffled()[0]
        self.cluster.kill(victim)
        self.cluster.wipe(victim)
        self.start([victim])

    def restore(self):
        victim = self.shuffled()[0]
        self.cluster.kill(victim)
        self.put_back_disk(victim)
        self.start([victim])

    def forgetful_majority(self):
        """One node misses some writes, and another that saved them loses them. Both come back."""
        behind, forgetful, *others = self.shuffled()
        self.cluster.kill(behind)
        time.sleep(3)
        self.cluster.kill(forgetful, *others)
        self.random.choice([self.cluster.wipe, self.put_back_disk])(forgetful)
        self.start([behind, forgetful])
        self.hold("outage", LONG_SECONDS)
        self.start(others)

    def add_and_drain(self):
        """A third node is killed while the replicas move."""
        cluster = self.cluster
        leaver, victim = self.shuffled()[:2]
        self.start([joiner := self.enlist()])
        number = cluster.numbers()[leaver]
        cluster.note_witnesses()
        cluster.launch(
            "drain", "blackboard", "cluster", "drain", "--cluster", cluster.addresses, number
        )
        time.sleep(self.random.uniform(0.5, 2))
        cluster.kill(victim)
        self.start([victim])
        for name in "drain", leaver:
            if code := cluster.running[name].wait(timeout=180):
                raise RuntimeError(f"{name} exited with {code}")
            del cluster.running[name]
        cluster.members.remove(leaver)
        cluster.wipe(leaver)
        self.await_placement(number, holds=False)
        self.await_placement(cluster.numbers()[joiner], holds=True)
        self.copy_disk(joiner)

    def enlist(self):
        (spare,) = set(self.cluster.slots) - set(self.cluster.members)
        self.cluster.members.append(spare)
        return spare

    def lose_for_good(self):
        """A node and its disk are gone. The operator removes it, and another joins."""
        cluster, victim = self.cluster, self.shuffled()[0]
        number = cluster.numbers()[victim]
        cluster.kill(victim)
        cluster.wipe(victim)
        self.hold("one.lost", SHORT_SECONDS)
        if (done := cluster.operate("remove", number)).returncode:
            raise RuntimeError(f"remove failed: {done.stderr}")
        joiner = self.enlist()
        cluster.members.remove(victim)
        self.start([joiner])
        cluster.await_healthy()
        self.copy_disk(joiner)

    def lose_two(self):
        """Two nodes that share a partition die, and a write goes to every partition."""
        cluster, numbers = self.cluster, self.cluster.numbers()
        caller, groups = cluster.caller(), cluster.groups()
        dead = set(self.random.sample(self.random.choice(groups["audit-dials"]), 2))
        victims = [slot for slot in numbers if numbers[slot] in dead]
        cluster.kill(*victims)
        server = next(f"http://{cluster.http[slot]}" for slot in numbers if slot not in victims)
        spared = any(not dead <= set(group) for group in groups["audit-parcels"])
        with self.window("two.lost", spared=spared):
            dials = [{"id": number, "value": 0} for number in range(1000, 1100)]
            path = "/v1/spaces/audit-dials/tuples/Dial"
            caller.once("two.write", "POST", path, dials, server, timeout=30, nodes=sorted(dead))
        self.must_refuse("remove", *dead)
        self.start(victims)

    def lose_two_of_five(self):
        """A space grows to five replicas, and keeps them for the faults that follow."""
        cluster, end = self.cluster, now() + MOVE_SECONDS
        source = (HOME / "audit/programs/Ballots.java").read_text()
        path = f"/v1/spaces/{WIDE_SPACE}?source=Ballots.java&replicas=5"
        cluster.caller().call("deploy", "PUT", path, source, timeout=60)
        victims, numbers = self.shuffled()[:2], cluster.numbers()
        while min(map(len, groups := cluster.groups()[WIDE_SPACE])) < 5 and now() < end:
            time.sleep(0.5)
        cluster.await_healthy()
        cluster.kill(*victims)
        with self.window("two.of.five", groups=groups, nodes=[numbers[v] for v in victims]):
            time.sleep(LONG_SECONDS)
        self.start(victims)

    def damage(self):
        """A stopped node's files get a flipped bit, lose their end, or go missing."""
        victim = self.shuffled()[0]
        self.cluster.kill(victim)
        files = sorted(f for f in self.cluster.data(victim).glob("*-*") if f.stat().st_size)
        for file in self.random.sample(files, min(len(files), self.random.randint(1, 3))):
            data = bytearray(file.read_bytes())
            place, harm = self.random.randrange(len(data)), self.random.choice("ffcd")
            data[place] ^= 1 << self.random.randrange(8)
            if harm == "d":
                file.unlink()
            else:
                file.write_bytes(data if harm == "f" else data[:place])
            self.recorder.add("damage", node=victim, file=file.name, harm=harm, place=place)
        self.start([victim])

    def change_address(self):
        cluster, victim = self.cluster, self.shuffled()[0]
        cluster.kill(victim)
        successor = self.enlist()
        cluster.members.remove(victim)
        shutil.move(cluster.data(victim), cluster.data(successor))
        self.start([successor])
        cluster.await_healthy()
        self.copy_disk(successor)

    def rolling_restart(self):
        self.restart_in_turn(self.cluster.members)

    def restart_in_turn(self, slots: list[str]) -> None:
        """As the manual has it: each node is stopped as soon as can-stop allows."""
        numbers = self.cluster.numbers()
        for slot in slots:
            number, end = numbers[slot], now() + 180
            while (done := self.cluster.operate("can-stop", number)).returncode:
                self.recorder.add("may.not.stop", end=now(), said=done.stdout + done.stderr)
                if now() > end:
                    raise RuntimeError(f"node {number} may never stop: {done.stdout}{done.stderr}")
            self.cluster.stop(slot)
            self.start([slot])

    def kill_service(self):
        self.restart_services(self.random.choice(list(SERVICES)))

    def restart_services(self, *names: str) -> None:
        self.cluster.kill(*names)
        for name in names:
            self.cluster.serve(name)
        for name in names:
            self.cluster.await_ready(name)

    def lose_for_long(self):
        """The node returns to find that its replicas have been rebuilt elsewhere."""
        victim = self.shuffled()[0]
        number = self.cluster.numbers()[victim]
        self.cluster.kill(victim)
        self.hold("one.lost", REBUILD_SECONDS)
        self.await_placement(number, holds=False)
        self.start([victim])

    def cut_power(self, count, seconds):
        victims = self.shuffled()[:count]
        self.cluster.cut_power(victims)
        time.sleep(seconds)
        self.start(victims)

    def power_one(self):
        self.cut_power(1, 3)

    def power_majority(self):
        self.cut_power(3, 3)

    def power_all(self):
        self.cut_power(len(self.cluster.members), 0)

    def stall_disk(self):
        with self.cluster.disks[self.shuffled()[0]].stalled():
            time.sleep(SHORT_SECONDS)

    def stall_majority(self):
        """With every disk but one stalled, nothing can be saved on a majority."""
        with ExitStack() as stalls:
            for slot in self.shuffled()[1:]:
                stalls.enter_context(self.cluster.disks[slot].stalled())
            self.hold("stall", 3)

    def fill(self):
        with self.cluster.disks[self.shuffled()[0]].filled():
            time.sleep(LONG_SECONDS)

    def fill_heap(self):
        """A new space takes rows until one is refused for lack of room, and is then dropped."""
        with self.own_space("audit-loads", "Loads.java") as space:
            self.fill_space(self.cluster.caller(), space)

    def fill_space(self, caller, space):
        end, saved, got = now() + MOVE_SECONDS, 0, None
        while now() < end and (got or {}).get("error") != "full":
            # A write of several rows that is saved in part is unknown, and never refused.
            size = 1 if "no room" in str(got) else 8
            loads = [{"id": saved + n, "text": "x" * LOAD_BYTES} for n in range(size)]
            tried, got = caller.send(
                caller.pick(None), "POST", f"{space}/tuples/Load", loads, None, 30
            )
            saved += len(loads) * (tried["status"] == 200)
        count = caller.call("count", "GET", f"{space}/tuples/Load/count", timeout=30)["got"][
            "count"
        ]
        self.recorder.add("heap.full", saved=saved, count=count, got=got)

    def copy_disk(self, slot):
        copy = self.cluster.folder / f"{slot}.old"
        shutil.rmtree(copy, ignore_errors=True)
        self.cluster.pause(slot)
        time.sleep(0.1)
        shutil.copytree(self.cluster.data(slot), copy)
        self.cluster.resume(slot)

    def put_back_disk(self, slot):
        """Restores the files in place, so that the folder looks as little changed as it can."""
        folder, copy = self.cluster.data(slot), self.cluster.folder / f"{slot}.old"
        for file in folder.iterdir():
            if not (copy / file.name).exists():
                file.unlink()
        shutil.copytree(copy, folder, dirs_exist_ok=True)


def between(some, others):
    return [pair for a in some for b in others if a != b for pair in ((a, b), (b, a))]

"""Faults that confront the cluster with its past: a follower far behind, and stale folders."""

import shutil
import socket
import time
from itertools import combinations

from loads.space import until
from local import hangups
from local.cluster import port_of
from local.faults import LONG_SECONDS, MOVE_SECONDS, SHORT_SECONDS
from local.proxy import LOOPBACK
from record import now

NAMES = ["outrun_follower", "earlier_folder", "failed_start"]
BINS_SPACE = "/v1/spaces/audit-bins"
BINS, WIDTH, SAMPLES, ADD = 3000, 200, 100, 0x0001_0101_0101_0101
BLOBS, BLOB_BYTES = 8, 500_000
MARKS = 100


class Faults(hangups.Faults):
    def outrun_follower(self):
        """A row is changed in place, and a replica then sleeps until no log reaches back to it."""
        with self.own_space("audit-bins", "Bins.java", "&partitions=1"):
            self.outrun(self.cluster, self.cluster.caller())

    def outrun(self, cluster, caller):
        due = [0] * BINS
        self.write(caller, "Histogram", [{"id": 0, "counts": due}])
        self.sample(caller, due, SAMPLES)
        slots = {number: slot for slot, number in cluster.numbers().items()}
        spaces = caller.call("map", "GET", "/v1/cluster")["got"]["spaces"]
        (group,) = next(space["partitions"] for space in spaces if space["name"] == "audit-bins")
        sleeper, *others = sorted(group["replicas"], key=lambda node: node == group["leader"])
        self.take_snapshots(caller, 5)
        cluster.pause(slots[sleeper])
        awake = cluster.caller([slot for slot in cluster.members if slot != slots[sleeper]])
        trimmed = self.fill_logs(awake, [slots[number] for number in others])
        stayed = sleeper in cluster.groups(awake)["audit-bins"][0]
        cluster.resume(slots[sleeper])
        self.take_snapshots(awake, 25)
        cluster.await_healthy()
        self.sample(caller, due, 1)
        seen = [
            cluster.caller([slot]).call("bin.read", "GET", f"{BINS_SPACE}/tuples/Histogram")
            for slot in cluster.members
        ]
        seen = [[row["counts"] for row in read["got"]["tuples"]] for read in seen]
        self.recorder.add("outrun", needed_image=trimmed and stayed, due=due, seen=seen)

    def write(self, caller, kind, tuples):
        caller.keyed("bin.write", "POST", f"{BINS_SPACE}/tuples/{kind}", tuples, timeout=10)

    def sample(self, caller, due, count):
        """One at a time, since a row that changes much in one commit is logged whole."""
        for _ in range(count):
            start = self.random.randrange(BINS - WIDTH)
            self.write(
                caller, "Sample", [{"id": 0, "from": start, "to": start + WIDTH, "add": ADD}]
            )
            due[start : start + WIDTH] = [n + ADD for n in due[start : start + WIDTH]]
        path = f"{BINS_SPACE}/await?wait_ms=1000"
        until(lambda: caller.call("bin.await", "POST", path)["got"]["finished"], "the counts")

    def take_snapshots(self, caller, count):
        """A follower keeps them, so it has some from both sides of its image."""
        for _ in range(count):
            caller.call("bin.count", "GET", f"{BINS_SPACE}/tuples/Histogram/count")
            time.sleep(0.2)

    def fill_logs(self, caller, slots):
        """Writes until these nodes have deleted every segment that they have now."""
        segments = [file for slot in slots for file in self.cluster.data(slot).glob("log-*")]
        end = now() + MOVE_SECONDS
        while (left := any(file.exists() for file in segments)) and now() < end:
            text = self.random.randbytes(BLOB_BYTES // 2).hex()
            blobs = [{"id": number, "text": text} for number in range(BLOBS)]
            caller.send(caller.pick(None), "POST", f"{BINS_SPACE}/tuples/Blob", blobs, None, 10)
        return not left

    def earlier_folder(self):
        """A node runs on a copy of its folder, and goes back to the first, which is untouched."""
        cluster = self.cluster
        behind, mover, *others = self.sharers_first()
        cluster.stop(mover)
        copy = cluster.data(mover).with_name("copy")
        shutil.copytree(cluster.data(mover), copy)
        cluster.start(mover, data=copy)
        cluster.await_healthy()
        cluster.kill(behind)
        time.sleep(SHORT_SECONDS)
        cluster.kill(mover, *others)
        cluster.forget_memory(mover)
        shutil.rmtree(copy)
        self.start([behind, mover])
        with self.window("earlier.folder"):
            self.hold("outage", 2 * LONG_SECONDS)
        self.start(others)

    def failed_start(self) -> None:
        """Of the two nodes that saved some rows, one is damaged and one is away from its folder."""
        cluster = self.cluster
        with self.own_space("audit-marks", "Loads.java", "&partitions=1") as space:
            slots = {number: slot for slot, number in cluster.numbers().items()}
            (group,) = cluster.groups()["audit-marks"]
            behind, damaged, emptied = (slots[number] for number in self.random.sample(group, 3))
            caller, path = cluster.caller(), f"{space}/tuples/Load"
            caller.call("mark.write", "POST", path, [{"id": 0, "text": ""}], timeout=30)
            cluster.kill(behind)
            mark = self.random.randbytes(16).hex()
            rows = [{"id": number, "text": mark} for number in range(MARKS)]
            caller.call("mark.write", "POST", path, rows, timeout=30)
            cluster.kill(damaged, emptied)
            found = self.damage_log(damaged, mark.encode())
            self.recorder.add("failed.start", damaged=found, exit=self.start_in_vain(damaged))
            empty = cluster.data(emptied).with_name("empty")
            cluster.start(emptied, data=empty)
            self.start([behind, damaged])
            end = now() + 3 * LONG_SECONDS
            while now() < end:
                caller.once("mark.doubt", "GET", f"{path}/count", timeout=3)
                time.sleep(0.2)
            cluster.kill(emptied)
            cluster.forget_memory(emptied)
            shutil.rmtree(empty)
            self.start([emptied])
            caller.call("mark.count", "GET", f"{path}/count")

    def damage_log(self, slot: str, mark: bytes) -> bool:
        for file in sorted(self.cluster.data(slot).glob("log-*")):
            data = bytearray(file.read_bytes())
            if (place := data.find(mark)) >= 0:
                data[place] ^= 1
                file.write_bytes(data)
                return True
        return False

    def start_in_vain(self, slot: str) -> int:
        """One start finds its port taken, which gives the exit code. The next is killed early."""
        cluster = self.cluster
        with socket.create_server((LOOPBACK, port_of(cluster.listen[slot]))):
            cluster.start(slot)
            code = cluster.running[slot].wait(timeout=120)
        cluster.start(slot)
        time.sleep(self.random.uniform(0.5, 3))
        cluster.kill(slot)
        return code

    def sharers_first(self):
        """The nodes, beginning with the two that share the most partitions."""
        numbers, groups = self.cluster.numbers(), self.groups_of_three()

        def shared(pair):
            return sum({numbers[slot] for slot in pair} <= set(group) for group in groups)

        pair = max(combinations(self.shuffled(), 2), key=shared)
        return [*pair, *(slot for slot in numbers if slot not in pair)]

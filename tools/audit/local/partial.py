"""Faults that leave something half there: links, slow nodes, services, and nodes that had left."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from calls import Caller
from local import faults
from local.cluster import SERVICES, SMALL_GRAPHS
from local.faults import LONG_SECONDS, SHORT_SECONDS, between

NAMES = ["cut_pairs", "slow_one", "pause_service", "cut_service", "cut_clients"]
NAMES += ["drained_returns", "removed_returns"]
CUT_SECONDS, DELAY_SECONDS = 15, 0.15


class Faults(faults.Faults):
    def cut_pairs(self):
        """Two nodes cannot reach two others, and the fifth reaches all."""
        slots = self.shuffled()
        self.network.cut(between(slots[:2], slots[2:4]))
        nodes = self.cluster.caller()
        with self.window("partial.cut"):
            self.probe("detour.node", nodes, "/v1/spaces/audit-dials/tuples/Dial/count")
        self.network.heal()

    def cut_clients(self):
        """The services reach only two nodes, and the other three go on leading."""
        self.network.cut(between(SERVICES, self.shuffled()[2:]))
        services = Caller([self.cluster.service_url(name) for name in SERVICES], self.recorder)
        self.probe("detour.service", services, "/v1/route?from=1&to=2")
        self.network.heal()

    def probe(self, op, caller, path):
        """Halfway through a cut, each server gets one try at a call that needs every partition."""

        def ask(server):
            caller.once(op, "GET", path, server=server, timeout=CUT_SECONDS / 2)

        time.sleep(CUT_SECONDS / 2)
        with ThreadPoolExecutor(len(caller.servers)) as pool:
            asked = pool.map(ask, caller.servers)
            time.sleep(CUT_SECONDS / 2)
            list(asked)

    def slow_one(self):
        victim, *others = self.shuffled()
        self.network.cut(between([victim], [*others, *SERVICES]), DELAY_SECONDS)
        self.hold("one.lost", LONG_SECONDS)
        self.network.heal()

    def pause_service(self):
        victims = self.one_service_each()
        for name in victims:
            self.cluster.pause(name)
        time.sleep(SHORT_SECONDS)
        for name in victims:
            self.cluster.resume(name)

    def cut_service(self):
        """They lose the cluster, and still hear their clients and the other regions."""
        self.network.cut(between(self.one_service_each(), self.cluster.members))
        time.sleep(LONG_SECONDS)
        self.network.heal()

    def one_service_each(self):
        return [f"{graph}-{self.random.choice([1, 2])}" for graph in (*SMALL_GRAPHS, "rush")]

    def depart(self, verb):
        """The newest node dies and leaves the map, and a new machine joins. Its disk is kept."""
        cluster, numbers = self.cluster, self.cluster.numbers()
        victim = max(numbers, key=numbers.get)
        cluster.kill(victim)
        self.hold("one.lost", SHORT_SECONDS)
        self.must_succeed(verb, numbers[victim])
        joiner = self.enlist()
        cluster.members.remove(victim)
        self.start([joiner])
        cluster.await_healthy()
        self.copy_disk(joiner)
        return victim, numbers[victim]

    def must_succeed(self, *words):
        if (done := self.cluster.operate(*words)).returncode:
            raise RuntimeError(f"{words} failed: {done.stderr}")

    def drained_returns(self):
        cluster = self.cluster
        victim, old_number = self.depart("drain")
        self.start([self.enlist()])
        numbers = cluster.numbers()
        self.recorder.add("returned", ids=[old_number, *numbers.values()])
        self.must_succeed("drain", numbers[victim])
        cluster.note_witnesses()
        cluster.running.pop(victim).wait(timeout=180)
        cluster.members.remove(victim)
        cluster.wipe(victim)

    def removed_returns(self):
        cluster = self.cluster
        victim, _ = self.depart("remove")
        self.start([victim])
        try:
            code = cluster.running[victim].wait(timeout=60)
            del cluster.running[victim]
        except subprocess.TimeoutExpired:
            code = None
            cluster.kill(victim)
        self.recorder.add("removed.returned", exit=code)
        cluster.wipe(victim)

"""A cluster on this machine, of nodes started as on real ones, with Meridian's services."""

import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import commands
from calls import Caller
from local.proxy import LOOPBACK, Network, open_files
from record import now

NODES = 5
SLOTS = NODES + 1
SMALL_GRAPHS = "roads", "maps", "town", "fleet"
SPACES = {"--meridian": "audit-roads", "--rush": "audit-rush", "--maps": "audit-maps"}
SPACES |= {"--town": "audit-town", "--fleet": "audit-fleet"}
SERVICES = {f"{graph}-{n}": f"audit-{graph}" for n in (1, 2, 3) for graph in SMALL_GRAPHS}
SERVICES |= {"rush-1": "audit-rush", "rush-2": "audit-rush"}
REGIONS = {f"{graph}-{n}": f"{n}/2" for n in (1, 2) for graph in SMALL_GRAPHS}
PORTS = 3 * SLOTS + len(SERVICES)
JAVA_OPTIONS = "-Xms128m -Xmx{}m -XX:ActiveProcessorCount={}"
LEAST_HEAP_MB, EDGES_A_MB = 700, 4000


class Cluster:
    """A slot is a machine: a node's name, ports and folder. One is spare, for a node to join on."""

    def __init__(self, folder, ports, recorder, options):
        self.folder, self.recorder = folder, recorder
        self.first_release = options.release
        self.heap_mb = heap_mb(options)
        self.running, self.witnesses, self.disks = {}, {}, {}
        self.network = Network(self.cuttable)
        ports = iter(ports)
        self.slots = [f"node-{number}" for number in range(1, SLOTS + 1)]
        self.listen, self.advertised, self.http = (
            {slot: f"{LOOPBACK}:{next(ports)}" for slot in self.slots} for _ in range(3)
        )
        self.service_ports = {name: next(ports) for name in SERVICES}
        self.members = self.slots[:NODES]
        self.releases = dict.fromkeys([*self.slots, *SERVICES], options.release)
        self.addresses = ",".join(self.advertised.values())
        for slot in self.slots:
            self.network.expose(slot, port_of(self.advertised[slot]), port_of(self.listen[slot]))

    def cuttable(self):
        running, names = list(self.running.items()), [*self.slots, *SERVICES]
        return {name: process.pid for name, process in running if name in names}

    def data(self, slot):
        return self.folder / slot / "data"

    def create(self):
        self.found()
        for name in SERVICES:
            self.serve(name)

    def found(self):
        self.start(self.members[0], "--create")
        for slot in self.members[1:]:
            self.start(slot)
        self.await_healthy()

    def recreate(self):
        """A new cluster takes this one's addresses, without the services."""
        self.kill(*self.running)
        for slot in self.members:
            self.forget_memory(slot)
            self.wipe(slot)
        self.found()

    def start(self, slot, how=None, data=None):
        others = ",".join(self.advertised[other] for other in self.members if other != slot)
        where = "--listen", self.listen[slot], "--advertise", self.advertised[slot]
        where += "--http", self.http[slot], "--data", data or self.data(slot), "--host", slot
        command = self.releases[slot] / "blackboard"
        self.launch(slot, command, "node", *where, how or f"--join={others}")

    def serve(self, name):
        where = "--cluster", self.addresses, "--space", SERVICES[name]
        where += "--port", self.service_ports[name]
        if name in REGIONS:
            where += "--region", REGIONS[name]
        self.launch(name, self.releases[name] / "meridian", "serve", *where)

    def service_url(self, name):
        return f"http://{LOOPBACK}:{self.service_ports[name]}"

    def await_ready(self, name):
        caller = Caller([self.service_url(name)], self.recorder)
        caller.call("ready", "GET", "/ready")

    def launch(self, name, *words):
        heap = LEAST_HEAP_MB if name.startswith(SMALL_GRAPHS) else self.heap_mb
        cores = 8 if name.startswith("rush") else 4
        environment = os.environ | {"BLACKBOARD_JAVA_OPTS": JAVA_OPTIONS.format(heap, cores)}
        with open(self.folder / f"{name}.log", "a") as log:
            print(f"--- started at {now():.3f}", file=log, flush=True)
            self.running[name] = subprocess.Popen(
                commands.line(*words), stdout=log, stderr=log, env=environment
            )

    def kill(self, *names):
        self.note_witnesses()
        processes = {name: self.running.pop(name) for name in names}
        for name, process in processes.items():
            if process.poll() is not None:
                self.recorder.add("death", name=name, exit=process.returncode, before=now())
            process.kill()
        for process in processes.values():
            process.wait()

    def stop(self, name):
        self.note_witnesses()
        process = self.running.pop(name)
        process.terminate()
        process.wait(timeout=60)

    def pause(self, name):
        self.running[name].send_signal(signal.SIGSTOP)

    def resume(self, name):
        self.running[name].send_signal(signal.SIGCONT)

    def note_witnesses(self):
        """Finds the file that each node keeps in memory, among those it has open or mapped."""
        for name, process in self.running.items():
            if name in self.slots and process.poll() is None:
                files = open_files(process.pid)
                files |= set(Path(f"/proc/{process.pid}/maps").read_text().split())
                for file in files:
                    if file.startswith("/dev/shm/blackboard-"):
                        self.witnesses[name] = Path(file)

    def forget_memory(self, slot):
        """What a reboot does to a stopped node, but for losing its unsynced writes."""
        self.witnesses[slot].unlink(missing_ok=True)

    def cut_power(self, slots):
        for slot in slots:
            self.pause(slot)
        for slot in slots:
            self.disks[slot].cut_power()
        self.kill(*slots)
        for slot in slots:
            self.forget_memory(slot)
            self.disks[slot].restore_power()

    def wipe(self, slot):
        shutil.rmtree(self.data(slot))

    def status(self, timeout=30):
        words = "cluster", "status", "--json", "--cluster", self.addresses
        done = commands.attempt("blackboard", *words, timeout=timeout)
        return json.loads(done.stdout or "{}") or {"healthy": None, "problems": [done.stderr]}

    def numbers(self):
        """Each member's node id, once the cluster is healthy."""
        ids = {node["address"]: node["id"] for node in self.await_healthy()["nodes"]}
        return {slot: ids[self.advertised[slot]] for slot in self.members}

    def caller(self, slots=None):
        servers = [f"http://{self.http[slot]}" for slot in slots or self.members]
        return Caller(servers, self.recorder)

    def groups(self, caller=None):
        """The replicas of each space's partitions."""
        spaces = (caller or self.caller()).call("map", "GET", "/v1/cluster")["got"]["spaces"]
        return {space["name"]: [p["replicas"] for p in space["partitions"]] for space in spaces}

    def operate(self, verb, *words):
        return commands.attempt("blackboard", "cluster", verb, "--cluster", self.addresses, *words)

    def await_healthy(self, seconds=180):
        end, wanted = now() + seconds, {self.advertised[slot] for slot in self.members}
        while True:
            status = self.status()
            up = {node["address"] for node in status.get("nodes", []) if node["state"] == "up"}
            if status.get("replicated", status["healthy"]) and up >= wanted:
                return status
            stopped = [slot for slot in self.members if self.running[slot].poll() is not None]
            if stopped or now() > end:
                raise TimeoutError(f"not healthy; stopped: {stopped}; {status}")
            time.sleep(0.3)

    def await_http(self, seconds=20):
        """A node can be healthy to its peers while its HTTP server hangs."""
        caller, end = self.caller(), now() + seconds
        for slot, server in zip(self.members, caller.servers):
            while caller.send(server, "GET", "/health", None, None, 3)[0]["status"] != 200:
                if now() > end:
                    self.running[slot].send_signal(signal.SIGQUIT)
                    raise TimeoutError(f"{slot} does not answer HTTP; its log has its threads")
                time.sleep(0.3)

    def close(self):
        self.kill(*self.running)
        for slot in self.witnesses:
            self.forget_memory(slot)
        for disk in self.disks.values():
            disk.close()


def heap_mb(options):
    return LEAST_HEAP_MB + max(options.rush_edges // EDGES_A_MB, options.rate // 30)


def port_of(address):
    return int(address.rpartition(":")[2])

"""A cluster in three zones with a Meridian service, and the means to hurt it."""

import hashlib
import http.client
import json
import os
import shutil
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Sequence
from signal import SIGKILL, Signals
from subprocess import Popen
from typing import Any

SHIM = os.path.join(os.path.dirname(os.path.abspath(__file__)), "shim.c")
SERVICE = 100
JVM = "-Djava.net.preferIPv4Stack=true -XX:ActiveProcessorCount=2"


def setting(name: str, default: int) -> int:
    return int(os.environ.get(name, default))


def sh(*words: object) -> None:
    subprocess.run([str(word) for word in words], check=True)


def until(condition: Callable[[], object], seconds: float) -> object:
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if found := condition():
            return found
        time.sleep(0.25)
    return None


class Rig:
    """Node N listens on 127.0.1.N, in zone N mod 3. The service counts as machine 100."""

    def __init__(self, folder: str, logs: str) -> None:
        self.bin, self.logs, self.work = (
            folder,
            logs,
            os.path.realpath(tempfile.mkdtemp(prefix="faults-")),
        )
        self.port, self.heap = setting("PORT", 21000), setting("HEAP", 512)
        self.members = list(range(1, setting("NODES", 6) + 1))
        self.running, self.commands, self.mounted, self.heaps = {}, [], [], {}
        self.events, self.exits, self.lock, self.closed = [], [], threading.RLock(), False
        self.graph = [f"{self.work}/graph.gr", "--coords", f"{self.work}/graph.co"]
        self.url = f"http://127.0.0.1:{self.port + 2}"

    def up(self) -> None:
        sh("gcc", "-O2", "-shared", "-fPIC", "-o", f"{self.work}/shim.so", SHIM, "-ldl")
        self.start(1, create=True)
        self.need(lambda: self.status(1), "the first node did not start")
        for node in self.members[1:]:
            self.start(node)
        self.need(self.healthy, "the cluster did not form")
        threading.Thread(target=self.supervise, daemon=True).start()

    def load(self) -> None:
        self.command(
            "meridian", "generate", "--out", self.work, "--edges", setting("EDGES", 1000000)
        ).wait()
        loading = self.command(
            "meridian",
            "load",
            "--cluster",
            self.addresses(),
            *self.graph,
            "--origins",
            f"{self.work}/origins.csv",
            "--partitions",
            setting("PARTITIONS", 12),
            "--replicas",
            setting("REPLICAS", 3),
            "--scratch",
            self.work,
            "--tiers" if setting("TIERS", 1) else "--no-tiers",
        )
        if loading.wait(300):
            raise RuntimeError("the graph did not load")
        self.start(SERVICE)
        self.need(self.ready, "the service did not start")

    def need(self, condition: Callable[[], object], otherwise: str) -> None:
        if not until(condition, 90):
            raise RuntimeError(otherwise)

    def close(self) -> None:
        with self.lock:
            self.closed = True
            for process in [*self.running.values(), *self.commands]:
                process.kill()
                process.wait()
        self.heal()
        for folder in self.mounted:
            sh("umount", "-l", folder)
        shutil.rmtree(self.work)

    def note(self, text: str) -> None:
        self.events.append((time.monotonic(), text))

    # Processes

    def addresses(self) -> str:
        return ",".join(f"127.0.1.{node}:{self.port}" for node in self.members)

    def spawn(
        self,
        words: Sequence[object],
        log: str,
        heap: int,
        stdout: Any = None,
        stderr: Any = None,
        **more: str,
    ) -> Popen:
        options = f"-Xmx{heap}m {JVM} {os.environ.get('JVM', '')}"
        env = dict(os.environ, BLACKBOARD_JAVA_OPTS=options, XDG_CACHE_HOME="/dev/null", **more)
        with open(f"{self.logs}/{log}.log", "a") as file:
            return Popen(
                [f"{self.bin}/{words[0]}", *map(str, words[1:])],
                env=env,
                cwd=self.work,
                stdin=subprocess.DEVNULL,
                stdout=stdout or file,
                stderr=stderr or file,
                start_new_session=True,
            )

    def command(self, *words: object, **streams: Any) -> Popen:
        self.commands.append(self.spawn(words, "commands", 700, **streams))
        return self.commands[-1]

    def operate(self, *words: object) -> Popen:
        self.note("operator: cluster " + " ".join(map(str, words)))
        return self.command("blackboard", "cluster", *words, "--cluster", self.addresses())

    def start(self, node: int, create: bool = False) -> None:
        shim = dict(LD_PRELOAD=f"{self.work}/shim.so", SOURCE=f"127.0.1.{node}")
        if node == SERVICE:
            words, heap = [
                "meridian",
                "serve",
                "--cluster",
                self.addresses(),
                "--port",
                self.port + 2,
            ], 700
        else:
            disk = shim["DISK"] = f"{self.work}/disk-{node}"
            if disk not in self.mounted:
                os.mkdir(disk)
                sh("mount", "-t", "tmpfs", "-o", "size=1500m", "tmpfs", disk)
                self.mounted.append(disk)
                with open(disk + ".mode", "w") as file:
                    file.write("-")
            words = [
                "blackboard",
                "node",
                "--data",
                f"{disk}/data",
                "--id",
                node,
                "--zone",
                f"z{node % 3}",
                "--cores",
                2,
                "--listen",
                f"127.0.1.{node}:{self.port}",
                "--http",
                f"127.0.1.{node}:{self.port + 1}",
                *(["--create"] if create else ["--join", self.addresses()]),
            ]
            heap = self.heaps.get(node, self.heap)
        with self.lock:
            self.note(f"start {node}")
            self.running[node] = self.spawn(words, f"machine-{node}", heap, **shim)

    def supervise(self) -> None:
        """Starts a process again 2 s after it has failed, as the example service file does."""
        failed = {}
        while not self.closed:
            time.sleep(0.1)
            with self.lock:
                for node, process in list(self.running.items()):
                    if self.closed or not process.poll():
                        continue
                    if process not in failed:
                        failed[process] = time.monotonic()
                        self.exits.append(node)
                        self.note(f"{node} exits with {process.returncode}")
                    elif time.monotonic() > failed[process] + 2:
                        self.start(node)

    def kill(self, *nodes: int, how: Signals = SIGKILL) -> None:
        with self.lock:
            self.note(f"{how.name} {list(nodes)}")
            doomed = [self.running.pop(node) for node in nodes]
        for process in doomed:
            process.send_signal(how)
        for process in doomed:
            process.wait()

    def signal(self, node: int, how: Signals) -> None:
        self.note(f"{how.name} {node}")
        self.running[node].send_signal(how)

    def boot(self, *nodes: int) -> None:
        """Starts nodes as after a reboot: their witnesses in /dev/shm are gone."""
        self.note(f"boot {list(nodes)}")
        for node in nodes:
            name = bytearray(
                hashlib.md5(f"{self.work}/disk-{node}/data/lock".encode()).digest()[8:]
            )
            name[0] = name[0] & 0x3F | 0x80
            os.remove("/dev/shm/blackboard-root/" + name.hex())
            self.start(node)

    # Disks and links

    def disk(self, node: int, mode: str) -> None:
        """shim.c lists the modes, and "-" is a sound disk."""
        self.note(f"disk of {node}: {mode}")
        with open(f"{self.work}/disk-{node}.mode", "r+") as file:
            file.write(mode)

    def fill(self, node: int, leave_mb: int = 0) -> None:
        """Shrinks the node's file system to what it holds."""
        self.note(f"disk of {node} has {leave_mb} MB free")
        disk = f"{self.work}/disk-{node}"
        for slack in range(1, 50):
            size = shutil.disk_usage(disk).used + (leave_mb << 20) + 4096 * slack
            if not subprocess.run(
                ["mount", "-o", f"remount,size={size}", disk], capture_output=True
            ).returncode:
                return
        raise RuntimeError("the disk did not shrink")

    def free(self, node: int) -> None:
        self.note(f"disk of {node} has room")
        sh("mount", "-o", "remount,size=1500m", f"{self.work}/disk-{node}")

    def drop(
        self, senders: list[int], receivers: list[int], percent: int = 100, over_bytes: int = 0
    ) -> None:
        self.note(
            f"drop {percent}% of packets over {over_bytes} bytes from {senders} to {receivers}"
        )
        a, b = (
            "{" + ",".join(f"127.0.1.{node}" for node in side) + "}"
            for side in (senders, receivers)
        )
        chance = f"numgen random mod 100 < {percent}" if percent < 100 else ""
        rule = f"ip saddr {a} ip daddr {b} meta length > {over_bytes} {chance} drop"
        sh("nft", f"table ip cut {{ chain c {{ type filter hook input priority 0; {rule}; }}; }}")

    def cut(self, some: list[int], others: list[int], percent: int = 100) -> None:
        self.drop(some, others, percent)
        self.drop(others, some, percent)

    def heal(self) -> None:
        self.note("links are whole")
        sh("nft", "table ip cut; delete table ip cut")

    # Questions

    def get(self, node: int, path: str, seconds: float = 6) -> bytes | None:
        host, port = (
            ("127.0.0.1", self.port + 2) if node == SERVICE else (f"127.0.1.{node}", self.port + 1)
        )
        connection = http.client.HTTPConnection(
            host, port, timeout=seconds, source_address=("127.0.0.1", 0)
        )
        try:
            connection.request("GET", path)
            reply = connection.getresponse()
            return reply.read() if reply.status == 200 else None
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()

    def ready(self) -> bool:
        return self.get(SERVICE, "/ready") is not None

    def status(self, *nodes: int) -> dict | None:
        for node in nodes or [node for node in self.members if node in self.running]:
            if reply := self.get(node, "/v1/cluster"):
                return json.loads(reply)
        return None

    def healthy(self) -> object:
        status = self.status()
        return (
            status
            and status.get("replicated", status["healthy"])
            and sum(node["state"] == "up" for node in status["nodes"]) == len(self.members)
        )

    def partitions(self, *nodes: int) -> list[dict]:
        return self.status(*nodes)["spaces"][0]["partitions"]

    def but(self, *nodes: int) -> list[int]:
        return [node for node in self.members if node not in nodes]

    def zone(self, node: int) -> list[int]:
        return [other for other in self.members if other % 3 == node % 3]

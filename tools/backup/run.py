"""Follows a busy bank on real processes, loses its cluster, and has it back in another.

It does so with a folder, and with S3 if SeaweedFS's `weed` is on the path. All stays on loopback.
"""

import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

HOME = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(HOME / "tools/kafka"))
from rig import Process, free_ports, listens, require, run, say, until  # noqa: E402

BLACKBOARD = HOME / "blackboard"
ACCOUNTS = 200
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def keep_to_loopback(s3_port: int, folder: Path) -> None:
    """Leaves the AWS SDK of every command no other server, proxy or credentials to find."""
    for name in [it for it in os.environ if it.startswith("AWS_") or "proxy" in it.lower()]:
        del os.environ[name]
    os.environ.update(
        AWS_ENDPOINT_URL=f"http://127.0.0.1:{s3_port}",
        AWS_EC2_METADATA_DISABLED="true",
        AWS_REGION="us-east-1",
        AWS_ACCESS_KEY_ID="tester",
        AWS_SECRET_ACCESS_KEY="secret",
        AWS_CONFIG_FILE=str(folder / "absent"),
        AWS_SHARED_CREDENTIALS_FILE=str(folder / "absent"),
    )


@contextmanager
def running(log: Path, *command: Any) -> Iterator[Process]:
    process = Process(log, command, {})
    try:
        yield process
    finally:
        process.child.kill()
        process.child.wait()


@contextmanager
def s3_server(folder: Path, port: int) -> Iterator[Process]:
    """It has the bucket `backups`."""
    data = folder / "s3"
    data.mkdir()
    names = ["master.port", "volume.port", "filer.port"]
    names += [f"{it}.grpc" for it in [*names, "s3.port"]]
    ports = dict(zip(names, free_ports(len(names))))
    flags = [f"-{name}={number}" for name, number in ports.items()]
    flags += [f"-{it}.localSocket={data / it}.socket" for it in ["filer", "s3"]]
    flags += ["-ip=127.0.0.1", "-master.telemetry=false", f"-dir={data}", "-volume.max=100"]
    flags += ["-s3", f"-s3.port={port}", "-s3.port.iceberg=0", "-master.volumeSizeLimitMB=1000"]
    with running(folder / "s3.log", "weed", "server", *flags) as server:
        until("the S3 server listens", lambda: server.require_alive() or listens(port))
        bucket = f"http://127.0.0.1:{ports['filer.port']}/buckets/backups/"
        HTTP.open(urllib.request.Request(bucket, method="POST")).close()
        yield server


class Cluster:
    def __init__(self, folder: Path, nodes: int) -> None:
        self.folder = folder
        self.run("cluster", "up", "--nodes", nodes, "--port", 0)
        self.nodes = json.loads(self.run("cluster", "status", "--json"))["nodes"]

    def command(self, *words: Any) -> list[str]:
        return [str(it) for it in [BLACKBOARD, *words, "--cluster", self.folder]]

    def run(self, *words: Any) -> str:
        return run(*self.command(*words))

    def refuses(self, why: str, *words: Any) -> None:
        done = subprocess.run(self.command(*words), capture_output=True, text=True, timeout=180)
        require(done.returncode == 1 and why in done.stderr, f"{words} gave {done}")

    def call(self, path: str, body: Any = None) -> Any:
        url = path if "://" in path else f"{self.nodes[0]['http']}/v1/spaces/{path}"
        data = None if body is None else json.dumps(body).encode()
        with HTTP.open(url, data, timeout=60) as reply:
            return json.load(reply)

    def read(self, space: str, kind: str) -> list[Any]:
        return [json.loads(it) for it in self.run("read", kind, "--space", space).splitlines()]

    def down(self) -> None:
        self.run("cluster", "down")


class Transfers(threading.Thread):
    """Writes transfers until it is stopped, and notes when each was sent and acknowledged."""

    def __init__(self, cluster: Cluster) -> None:
        super().__init__(daemon=True)
        self.cluster = cluster
        self.sent: list[float] = []
        self.saved: dict[int, float] = {}
        self.stopping = threading.Event()

    def run(self) -> None:
        while not self.stopping.wait(0.01):
            number = len(self.sent)
            ends = dict(zip(["from", "to"], random.sample(range(ACCOUNTS), 2)))
            self.sent.append(time.time())
            try:
                self.cluster.call("bank/tuples/Transfer", [{"id": number, "amount": 7, **ends}])
                self.saved[number] = time.time()
            except OSError:
                continue


def covered_until(port: int) -> float:
    """The time before which a follower's or a standby's metric says that it has every write."""
    asked = time.time()
    if not listens(port):
        return 0
    with HTTP.open(f"http://127.0.0.1:{port}/metrics") as reply:
        lines = reply.read().decode().splitlines()
    lag = next(it for it in lines if it.startswith("blackboard_") and "_lag_seconds" in it)
    return asked - float(lag.split()[-1])


def catch_up(followers: dict[int, Process]) -> float:
    """Returns a time before which every acknowledged write is in each target."""
    until("the followers serve", lambda: all(map(listens, followers)))
    now = time.time()
    for port, follower in followers.items():
        until(
            "a follower catches up", lambda: follower.require_alive() or covered_until(port) > now
        )
    return now


def instant_outside_a_gap(followers: dict[int, Process]) -> float:
    """A slow upload, such as the first, leaves a gap. None begins within 2 s of a saved state."""
    instants = []

    def is_just_after_states() -> bool:
        covered = min(map(covered_until, followers))
        instants.append(time.time())
        return instants[-1] - covered < 1.5

    until("each follower has just saved a state", is_just_after_states)
    return instants[-1]


def restore(cluster: Cluster, *words: str) -> None:
    say(cluster.run("restore", *words, "--space", "copy", "--partitions", 3).strip())


def check_copy(cluster: Cluster, load: Transfers, covered: float, at: float = 0) -> None:
    cluster.run("await", "--space", "copy")
    balances = [it["balance"] for it in cluster.read("copy", "Account")]
    require(len(balances) == ACCOUNTS and sum(balances) == 100 * ACCOUNTS, "money is not conserved")
    paid = [it["id"] for it in cluster.read("copy", "Receipt")]
    due = {number for number, saved in load.saved.items() if saved < covered}
    require(len(paid) == len(set(paid)), "a transfer is doubled")
    require(bool(due) and due <= set(paid), "a transfer that the metric covered is lost")
    require(not at or max(load.sent[it] for it in paid) <= at, "a transfer is from after --at")
    cluster.run("drop", "--space", "copy")


def main(folder: Path, stack: ExitStack) -> None:
    s3_port = free_ports(1)[0]
    keep_to_loopback(s3_port, folder)
    targets = [str(folder / "target")]
    server = None
    if shutil.which("weed"):
        server = stack.enter_context(s3_server(folder, s3_port))
        targets.append("s3://backups/a bank/")
    else:
        say("without SeaweedFS's weed, S3 is skipped")
    first = Cluster(folder / "first", 3)
    stack.callback(first.down)
    first.run("deploy", HOME / "examples/Bank.java", "--space", "bank", "--partitions", 4)
    first.call("bank/tuples/Account", [{"id": it, "balance": 100} for it in range(ACCOUNTS)])

    def follow(target: str, *flags: Any) -> Process:
        command = first.command("backup", "--space", "bank", "--follow", target, *flags)
        return stack.enter_context(running(folder / f"follower-{random.random()}.log", *command))

    load = Transfers(first)
    load.start()
    followers = {
        port: follow(target, "--every", "200ms", "--metrics", f"127.0.0.1:{port}")
        for target, port in zip(targets, free_ports(2))
    }
    until("a transfer is saved", lambda: load.saved)
    early = catch_up(followers)
    at = instant_outside_a_gap(followers)
    second = Cluster(folder / "second", 1)
    stack.callback(second.down)
    standby_port = free_ports(1)[0]
    flags = ["--follow", "--space", "copy", "--metrics", f"127.0.0.1:{standby_port}"]
    waiting = second.command("restore", targets[-1], *flags)
    standby = stack.enter_context(running(folder / "standby.log", *waiting))
    until("the standby is warm", lambda: standby.require_alive() or standby.said('"at"'))

    say("killing the followers and a node, and pausing the S3 server")
    for follower in followers.values():
        follower.restart(random.random())
    os.kill(first.nodes[2]["pid"], signal.SIGKILL)
    catch_up(followers)
    if server:
        server.pause(3)
        say("keeping a second for a while, and starting a rival")
        brief = follow("s3://backups/brief", "--every", "100ms", "--keep", "1s")
        until("it has saved many", lambda: brief.log.read_text().count("whole state") >= 6)
        oldest = next(it for it in brief.log.read_text().splitlines() if it.startswith("{"))
        first.refuses(
            "no state as early", "restore", "s3://backups/brief", "--at", json.loads(oldest)["at"]
        )
        rivals = [brief, follow("s3://backups/brief", "--every", "100ms")]
        until("one stops", lambda: any(it.said("another follower") for it in rivals))
        first.refuses("s3://absent/bank", "restore", "s3://absent/bank")
    late = catch_up(followers)
    until("the standby's metric has caught up", lambda: covered_until(standby_port) > late)

    say("losing the cluster")
    for node in first.nodes[:2]:
        os.kill(node["pid"], signal.SIGKILL)
    load.stopping.set()
    load.join()
    begin = time.time()
    second.run("promote", "--space", "copy")
    say(f"promoted in {time.time() - begin:.1f} s")
    standby.finish()
    check_copy(second, load, late)
    for target in targets:
        restore(second, target)
        check_copy(second, load, late)
        restore(second, target, "--at", datetime.fromtimestamp(at, timezone.utc).isoformat())
        check_copy(second, load, early, at)
    second.run("restore", targets[0])
    second.refuses("another cluster", "backup", "--space", "bank", "--follow", targets[-1])
    (folder / "target/steps/000000000001").write_text("damage")
    second.refuses("the last good state", "restore", targets[0], "--space", "copy")
    say("all held")


if __name__ == "__main__":
    scratch = Path(tempfile.mkdtemp(prefix="backup-"))
    say(f"working in {scratch}, which stays if this fails")
    with ExitStack() as cleanup:
        main(scratch, cleanup)
    shutil.rmtree(scratch)

"""A real Kafka broker and a real cluster on loopback.

The broker's jars come from $KAFKA_CLASSPATH, which run.py sets.
"""

import glob
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path


HERE = Path(__file__).resolve().parent
CONTROL = os.environ.get("CONTROL") == "1"
PORT = int(os.environ.get("PORT", "21000"))
QUICK = "-XX:TieredStopAtLevel=1"
os.environ["BLACKBOARD_JAVA_OPTS"] = f"-Xmx512m {QUICK}"


def say(*words):
    print(time.strftime("%H:%M:%S"), *words, flush=True)


def within(seconds, condition):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if condition():
            return True
        time.sleep(0.3)
    return False


def until(what, condition, seconds=90):
    if not within(seconds, condition):
        raise RuntimeError(f"waited in vain until {what}")


def run(*command):
    done = subprocess.run([str(it) for it in command], capture_output=True, text=True, timeout=180)
    if done.returncode:
        raise RuntimeError(f"{command[-6:]} failed: {done.stdout}{done.stderr}")
    return done.stdout


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def find_jdk():
    for home in [
        os.environ.get("JAVA_HOME", ""),
        *glob.glob("/usr/lib/jvm/*"),
        *glob.glob("/opt/*jdk*"),
        *glob.glob("/opt/java/*"),
    ]:
        release = Path(home, "release")
        if release.is_file() and 'JAVA_VERSION="25' in release.read_text():
            return Path(home, "bin")
    return Path(shutil.which("javac")).parent


class Process:
    def __init__(self, log, command, env=None):
        self.log = log
        with log.open("w") as out:
            self.child = subprocess.Popen(
                [str(it) for it in command],
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=out,
                env={**os.environ, **(env or {})},
            )

    def alive(self):
        return self.child.poll() is None

    def stop(self, how=signal.SIGTERM):
        self.child.send_signal(how)
        self.child.wait(90)

    def text(self):
        return self.log.read_text(errors="replace")


class Rig:
    def __init__(self):
        self.bin = Path(sys.argv[1]).resolve()
        self.folder = Path(tempfile.mkdtemp(prefix="kafka-"))
        self.cluster = self.folder / "cluster"
        self.processes = []
        self.servers = f"127.0.0.1:{PORT + 50}"
        self.client = None

    def spawn(self, name, *command, env=None):
        self.processes.append(
            Process(self.folder / f"{name}-{len(self.processes)}.log", command, env)
        )
        return self.processes[-1]

    def start(self, more="", nodes=1):
        up = self.spawn(
            "up",
            self.bin / "blackboard",
            "cluster",
            "up",
            "--cluster",
            self.cluster,
            "--nodes",
            nodes,
            "--port",
            PORT,
            "--memory",
            768,
            "--cores",
            2,
        )
        jars = os.environ["KAFKA_CLASSPATH"]
        jdk = find_jdk()
        self.java = [
            jdk / "java",
            "-Xmx600m",
            QUICK,
            "-cp",
            f"{jars}:{self.folder}",
            "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
        ]
        self.settings = self.folder / "broker.properties"
        self.settings.write_text(
            f"""
            process.roles=broker,controller
            node.id=1
            controller.quorum.voters=1@127.0.0.1:{PORT + 51}
            listeners=PLAINTEXT://{self.servers},CONTROLLER://127.0.0.1:{PORT + 51}
            controller.listener.names=CONTROLLER
            log.dirs={self.folder}/broker
            log.cleaner.dedupe.buffer.size=8000000
            offsets.topic.replication.factor=1
            offsets.topic.num.partitions=1
            transaction.state.log.replication.factor=1
            transaction.state.log.min.isr=1
            transaction.state.log.num.partitions=1
            group.initial.rebalance.delay.ms=0
            {more}
            """
        )
        run(
            *self.java,
            "kafka.tools.StorageTool",
            "format",
            "-t",
            "YmxhY2tib2FyZC10ZXN0cw",
            "-c",
            self.settings,
        )
        run(
            jdk / "javac",
            f"-J{QUICK}",
            "-proc:none",
            "-cp",
            jars,
            "-d",
            self.folder,
            HERE / "ConnectorsClient.java",
        )
        self.start_broker()
        self.client = subprocess.Popen(
            [*map(str, self.java), "ConnectorsClient", self.servers],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )
        if up.child.wait(120):
            raise RuntimeError(up.text())

    def start_broker(self):
        self.broker = self.spawn("broker", *self.java, "kafka.Kafka", self.settings)
        until("the broker listens", lambda: listens(PORT + 50))

    def add_broker(self, number, controller=PORT + 51):
        """Starts a broker that is no controller, or starts it again."""
        settings, port = self.folder / f"broker{number}.properties", PORT + 50 + number
        if not settings.exists():
            settings.write_text(
                f"""{self.settings.read_text()}
                process.roles=broker
                node.id={number}
                controller.quorum.voters=1@127.0.0.1:{controller}
                listeners=PLAINTEXT://127.0.0.1:{port}
                advertised.listeners=PLAINTEXT://127.0.0.1:{port}
                log.dirs={self.folder}/broker{number}
                """
            )
            run(
                *self.java,
                "kafka.tools.StorageTool",
                "format",
                "-t",
                "YmxhY2tib2FyZC10ZXN0cw",
                "-c",
                settings,
            )
        broker = self.spawn(f"broker{number}", *self.java, "kafka.Kafka", settings)
        until("the broker listens", lambda: listens(port))
        return broker

    def load_town(self):
        run(
            self.bin / "meridian",
            "load",
            "--cluster",
            self.cluster,
            self.bin.parent / "examples" / "town.osm",
        )

    def serve(self, port=PORT + 70, env=None):
        service = self.spawn(
            "service",
            self.bin / "meridian",
            "serve",
            "--cluster",
            self.cluster,
            "--port",
            port,
            "--warm-up",
            0,
            env=env,
        )
        until("the service is up", lambda: "Serving" in service.text())
        return f"http://127.0.0.1:{port}"

    def follow(self, url, topic, *more):
        return self.spawn(
            "traffic",
            self.bin / "meridian",
            "traffic",
            "--url",
            url,
            "--kafka",
            self.servers,
            "--topic",
            topic,
            *more,
        )

    def kafka(self, *words):
        print(*words, file=self.client.stdin, flush=True)
        lines = []
        for line in self.client.stdout:
            if line == "OK\n":
                return lines
            if line.startswith("FAILED"):
                raise RuntimeError(line)
            lines.append(line.rstrip("\n"))
        raise RuntimeError("the Kafka client ended")

    def produce(self, topic, values):
        as_bytes = (
            lambda it: it
            if isinstance(it, bytes)
            else (it if isinstance(it, str) else json.dumps(it)).encode()
        )
        self.kafka("produce", topic, *(as_bytes(it).hex() for it in values))

    def send(self, topic, records, how="plain"):
        """Each record is (partition or "", key, value or None)."""
        text = (
            lambda it: "-"
            if it is None
            else (it if isinstance(it, str) else json.dumps(it)).encode().hex()
        )
        self.kafka("send", topic, how, *(f"{p}:{k}:{text(v)}" for p, k, v in records))

    def read(self, kind, space="s"):
        done = subprocess.run(
            [
                str(self.bin / "blackboard"),
                "read",
                kind,
                "--space",
                space,
                "--cluster",
                str(self.cluster),
            ],
            capture_output=True,
            text=True,
            timeout=120,
        )
        if done.returncode not in (0, 3):
            raise RuntimeError(done.stderr)
        return [json.loads(line) for line in done.stdout.splitlines()]

    def dump(self, topic):
        """Each committed record's key, value and headers."""
        return [
            [bytes.fromhex(it).decode(errors="replace") for it in line.split(" ")]
            for line in self.kafka("dump", topic)
        ]

    def committed(self, group):
        return int(self.kafka("committed", group)[0])

    def blackboard(self, *words):
        return run(self.bin / "blackboard", *words, "--cluster", self.cluster)

    def deploy(self, text, *more, space="s"):
        (self.folder / "App.java").write_text(text)
        return self.blackboard("deploy", "--space", space, *more, self.folder / "App.java")

    def count(self, kind, *more, space="s"):
        return int(self.blackboard("count", kind, *more, "--space", space))

    def connector(self, direction, kind, topic, group, *more, space="s", servers=None, env=None):
        return self.spawn(
            direction,
            self.bin / "blackboard",
            "kafka",
            direction,
            "--cluster",
            self.cluster,
            "--kafka",
            servers or self.servers,
            "--space",
            space,
            "--type",
            kind,
            "--topic",
            topic,
            "--group",
            group,
            *more,
            env=env,
        )

    def close(self):
        for child in [it.child for it in self.processes] + ([self.client] if self.client else []):
            child.kill()
            child.wait()
        try:
            if self.cluster.exists():
                self.blackboard("cluster", "down")
        finally:
            shutil.rmtree(self.folder, ignore_errors=True)


def main(case):
    """The case returns True if the bug shows."""
    code, rig = 2, None
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        rig = Rig()
        code = 1 if case(rig) else 0
    except BaseException:
        traceback.print_exc()
        for it in rig.processes if rig else []:
            print("---", it.log.name, it.text()[-600:])
    try:
        rig and rig.close()
    except Exception:
        traceback.print_exc()
    say({0: "HOLDS", 1: "THE BUG SHOWS", 2: "CANNOT TELL"}[code])
    sys.exit(code)

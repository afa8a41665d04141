"""A real broker and a real cluster on loopback, and the processes that run beside them."""

import contextlib
import copy
import json
import os
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
JDK = Path(os.environ["JAVA_HOME"], "bin") if "JAVA_HOME" in os.environ else Path()
PATIENCE_SECONDS = 180

# The oldest that docs/kafka.md names, for each of the two protocols of groups.
OLDEST_BROKER = "3.9.1"
OLDEST_WITH_NEW_PROTOCOL = "4.0.0"

# The product's clients use this listener, so that every run shows --kafka-config at work.
LOGIN = 'org.apache.kafka.common.security.plain.PlainLoginModule required username="test"'
OAUTH_LOGIN = (
    "org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required"
    ' unsecuredLoginStringClaim_sub="test";'
)
CLIENT_SETTINGS = f"""
security.protocol=SASL_PLAINTEXT
sasl.mechanism=PLAIN
sasl.jaas.config={LOGIN} password="test";
"""


class Broken(Exception):
    """A promise did not hold."""


def require(holds: bool, what: str) -> None:
    if not holds:
        raise Broken(what)


def say(text: str) -> None:
    print(time.strftime("%H:%M:%S"), text, flush=True)


def until(what: str, condition: Callable[[], Any], seconds: int = PATIENCE_SECONDS) -> None:
    end = time.monotonic() + seconds
    while not condition():
        require(time.monotonic() < end, f"waited in vain until {what}")
        time.sleep(0.1)


def free_ports(count: int) -> list[int]:
    probes = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    ports = [probe.getsockname()[1] for probe in probes]
    for probe in probes:
        probe.close()
    return ports


def listens(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def run(*command: Any) -> str:
    done = subprocess.run([str(it) for it in command], capture_output=True, text=True)
    require(done.returncode == 0, f"{command[-4:]} failed: {done.stdout}{done.stderr}")
    return done.stdout


def shifted_clock(offset: str) -> dict[str, str]:
    """The environment of a process whose wall clock is wrong."""
    library = run("faketime", "-m", "now", "printenv", "LD_PRELOAD").strip()
    steady = {"FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
    return {"LD_PRELOAD": library, "FAKETIME": offset, **steady}


class Process:
    """A command that must run until it is stopped, and that can be started again."""

    def __init__(self, log: Path, command: Iterable[Any], environment: dict[str, str]) -> None:
        self.environment = environment
        self.log = log
        self.command = [str(it) for it in command]
        self.start()

    def start(self) -> None:
        environment = {"BLACKBOARD_JAVA_OPTS": "-Xmx1g", **os.environ, **self.environment}
        with self.log.open("a") as log:
            self.log_start = log.tell()
            self.child = subprocess.Popen(
                self.command, stdin=subprocess.PIPE, stdout=log, stderr=log, env=environment
            )

    def stop(self, how: signal.Signals = signal.SIGKILL) -> None:
        self.require_alive()
        self.child.send_signal(how)
        self.child.wait(PATIENCE_SECONDS)

    def restart(self, seconds: float, how: signal.Signals = signal.SIGKILL) -> None:
        self.stop(how)
        time.sleep(seconds)
        self.start()

    def pause(self, seconds: float) -> None:
        self.require_alive()
        self.child.send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        self.child.send_signal(signal.SIGCONT)

    def require_alive(self) -> None:
        require(self.child.poll() is None, f"a process stopped by itself; see {self.log}")

    def said(self, words: str) -> bool:
        return words.encode() in self.log.read_bytes()[self.log_start :]

    def require_refusal(self, words: str) -> None:
        until(f"the process of {self.log} exits", lambda: self.child.poll() is not None)
        require(self.child.returncode == 1, f"no exit with 1; see {self.log}")
        require(self.said(words), f"{self.log} lacks '{words}'")

    def write(self, lines: Iterable[str]) -> None:
        assert self.child.stdin
        self.child.stdin.writelines(f"{line}\n".encode() for line in lines)
        self.child.stdin.flush()

    def finish(self) -> None:
        self.child.communicate(timeout=PATIENCE_SECONDS)
        require(self.child.returncode == 0, f"a process failed; see {self.log}")


class Rig:
    def __init__(self, home: Path, folder: Path) -> None:
        self.home = home
        self.folder = folder
        self.cluster = folder / "cluster"
        self.processes: list[Process] = []
        self.ports = free_ports(3)
        (folder / "client.properties").write_text(CLIENT_SETTINGS)
        self.kafka = ["--kafka", f"127.0.0.1:{self.ports[1]}"]
        self.kafka += ["--kafka-config", str(folder / "client.properties")]

    def spawn(self, name: str, *command: Any, **environment: str) -> Process:
        process = Process(self.folder / f"{name}.log", command, environment)
        self.processes.append(process)
        return process

    def find_jars(self, *flags: str) -> str:
        jars = self.folder / "jars"
        goal = "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:build-classpath"
        run("mvn", "-B", "-q", "-f", HERE / "pom.xml", goal, f"-Dmdep.outputFile={jars}", *flags)
        return jars.read_text()

    def start_broker(self, more_settings: str = "", version: str = "") -> None:
        """With no version, it is that of the product's client."""
        java = [JDK / "java", "-Xmx1g", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "-cp"]
        jars = self.find_jars()
        self.java = [*java, f"{jars}:{self.folder}"]
        self.brokers_java = [
            *java,
            self.find_jars(f"-Dkafka.version={version}") if version else jars,
        ]
        plain, sasl, control = (f"127.0.0.1:{port}" for port in self.ports)
        settings = self.folder / "broker.properties"
        settings.write_text(
            f"""
            process.roles=broker,controller
            node.id=1
            controller.quorum.voters=1@{control}
            listeners=PLAINTEXT://{plain},SASL_PLAINTEXT://{sasl},CONTROLLER://{control}
            controller.listener.names=CONTROLLER
            listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,\\
              SASL_PLAINTEXT:SASL_PLAINTEXT
            sasl.enabled.mechanisms=PLAIN,OAUTHBEARER
            listener.name.sasl_plaintext.oauthbearer.sasl.jaas.config={OAUTH_LOGIN}
            listener.name.sasl_plaintext.plain.sasl.jaas.config={LOGIN} user_test="test";
            authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
            allow.everyone.if.no.acl.found=true
            super.users=User:ANONYMOUS
            log.dirs={self.folder}/broker
            auto.create.topics.enable=false
            offsets.topic.replication.factor=1
            offsets.topic.num.partitions=1
            transaction.state.log.replication.factor=1
            transaction.state.log.min.isr=1
            transaction.state.log.num.partitions=1
            log.cleaner.backoff.ms=500
            group.initial.rebalance.delay.ms=0
            {more_settings}
            """
        )
        self.broker = self.spawn_broker(settings)
        run(JDK / "javac", "-cp", jars, "-d", self.folder, HERE / "Topics.java")
        self.await_broker()

    def spawn_broker(self, settings: Path) -> Process:
        identity = "YmxhY2tib2FyZC10ZXN0cw"
        run(*self.brokers_java, "kafka.tools.StorageTool", "format", "-t", identity, "-c", settings)
        return self.spawn(settings.stem, *self.brokers_java, "kafka.Kafka", settings)

    @contextlib.contextmanager
    def apart(self, name: str) -> Iterator["Rig"]:
        """The same cluster, for a case that starts brokers of its own."""
        (self.folder / name).mkdir()
        rig = Rig(self.home, self.folder / name)
        rig.cluster = self.cluster
        try:
            yield rig
        finally:
            rig.kill_processes()

    def with_own_node(self, name: str) -> tuple["Rig", Process]:
        """The same broker, for a case that needs a cluster to itself."""
        rig = copy.copy(self)
        rig.folder = self.folder / name
        rig.folder.mkdir()
        (port,) = free_ports(1)
        rig.cluster = Path(f"127.0.0.1:{port}")
        words = "--create", "--listen", rig.cluster, "--data", rig.folder / "node"
        node = rig.spawn("node", rig.home / "blackboard", "node", *words)
        until("the node listens", lambda: node.require_alive() or listens(port))
        return rig, node

    def await_broker(self) -> None:
        until("the broker listens", lambda: self.broker.require_alive() or listens(self.ports[0]))

    def restart_broker(self, seconds: float) -> None:
        self.broker.restart(seconds)
        self.await_broker()

    def topics(self, *arguments: Any) -> list[Any]:
        return [*self.java, "Topics", f"127.0.0.1:{self.ports[0]}", *arguments]

    def admin(self, verb: str, name: str, number: int = 0, *words: str) -> None:
        run("timeout", PATIENCE_SECONDS, *self.topics(verb, name, number, *words))

    def producer(self, topic: str, verb: str = "produce") -> Process:
        return self.spawn(f"producer-{topic}", *self.topics(verb, topic))

    def produce(self, topic: str, lines: Iterable[str], verb: str = "produce") -> None:
        producer = self.producer(topic, verb)
        producer.write(lines)
        producer.finish()

    def dump(self, topic: str, least: int) -> Iterable[list[str]]:
        """Each committed record's key, value and headers. It may give fewer if time runs out."""
        command = ["timeout", PATIENCE_SECONDS, *self.topics("dump", topic, least)]
        with subprocess.Popen(map(str, command), stdout=subprocess.PIPE, text=True) as dump:
            yield from (line.rstrip("\n").split("\t") for line in dump.stdout or [])

    def require_set_aside(self, topic: str, causes: dict[str, str]) -> None:
        """Just the records with these values are rejected, each for a cause with those words."""

        def are_all_there() -> bool:
            aside = list(self.dump(f"{topic}.rejected", len(causes)))
            for _, text, cause, _ in aside:
                require(text in causes and causes[text] in cause, f"{text} is rejected: {cause}")
            return {it[1] for it in aside} == set(causes)

        until("every bad record is set aside", are_all_there)

    def blackboard(self, *arguments: Any) -> str:
        return run(self.home / "blackboard", *arguments, "--cluster", self.cluster)

    def start_cluster(self, nodes: int, memory_mb: int) -> None:
        self.blackboard("cluster", "up", "--nodes", nodes, "--port", 0, "--memory", memory_mb)

    def node_pids(self) -> list[int]:
        status = json.loads(self.blackboard("cluster", "status", "--json"))
        return [node["pid"] for node in status["nodes"]]

    def restart_nodes(self, pids: Iterable[int], seconds: float) -> None:
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        time.sleep(seconds)
        self.blackboard("cluster", "up")

    def kill_processes(self) -> None:
        for process in self.processes:
            process.child.kill()
            process.child.wait()

    def close(self) -> None:
        self.kill_processes()
        if self.cluster.exists():
            self.blackboard("cluster", "down")

"""Runs the shipped StatefulSet's pods as processes. It must have a network namespace to itself."""

import http.client
import itertools
import os
import re
import shutil
import signal
import ssl
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from image import Image

NAMESPACE = "default"

# Nothing limits a pod's memory here, and none lives long enough to repay the optimizing compiler.
JAVA_OPTIONS = "-Xms64m -Xmx400m -XX:TieredStopAtLevel=1"

# A kubelet does not check the certificates of the pods that it probes.
UNCHECKED = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
UNCHECKED.check_hostname = False
UNCHECKED.verify_mode = ssl.CERT_NONE

# Its arguments are the process whose namespace has the bridge, a number, and a command.
CONNECT_AND_RUN = """
ip link set lo up
ip link add eth0 type veth peer name "pod$2" netns "$1"
nsenter -t "$1" -n ip link set "pod$2" master pods up
ip address add "10.0.0.$2/24" dev eth0
ip link set eth0 up
shift 2
exec "$@"
"""


def expand(text: str, env: dict[str, str]) -> str:
    return re.sub(r"\$\((\w+)\)", lambda name: env[name[1]], text)


class StatefulSet:
    def __init__(self, objects: list[dict[str, Any]], image: Image, folder: Path) -> None:
        by_name = {(it["kind"], it["metadata"]["name"]): it["spec"] for it in objects}
        (self.name,) = (name for kind, name in by_name if kind == "StatefulSet")
        self.spec = by_name["StatefulSet", self.name]
        self.template = self.spec["template"]["spec"]
        (self.container,) = self.template["containers"]
        # Here pods start together and have names at once, which Kubernetes does only if told to.
        assert self.spec["podManagementPolicy"] == "Parallel"
        assert by_name["Service", self.spec["serviceName"]]["publishNotReadyAddresses"]
        for spec in by_name.values():
            selected = spec["selector"].get("matchLabels", spec["selector"])
            assert selected == self.spec["template"]["metadata"]["labels"]
        self.domain = f"{self.spec['serviceName']}.{NAMESPACE}.svc.cluster.local"
        self.image = image
        self.folder = folder
        self.hosts = folder / "hosts"
        self.numbers = itertools.count(2)
        self.pods = [Pod(self, ordinal) for ordinal in range(self.spec["replicas"])]
        bridge = "link add pods up address 02:00:00:00:00:01 type bridge"
        for command in (bridge, "address add 10.0.0.1/24 dev pods"):
            subprocess.run(["ip", *command.split()], check=True)

    def publish_names(self) -> None:
        lines = [f"{pod.ip} {pod.name}.{self.domain}\n" for pod in self.pods if pod.ip]
        self.hosts.write_text("127.0.0.1 localhost\n" + "".join(lines))


class Pod:
    def __init__(self, owner: StatefulSet, ordinal: int) -> None:
        self.owner = owner
        self.name = f"{owner.name}-{ordinal}"
        self.claim = owner.folder / f"data-{self.name}"
        self.log = owner.folder / f"{self.name}.log"
        self.ip = ""
        self.process: subprocess.Popen[bytes] | None = None
        self.env = owner.image.env | {"BLACKBOARD_JAVA_OPTS": JAVA_OPTIONS}
        for variable in owner.container["env"]:
            self.env[variable["name"]] = self._value_of(variable)

    def _value_of(self, variable: dict[str, Any]) -> str:
        if "value" in variable:
            return expand(variable["value"], self.env)
        source = variable["valueFrom"]
        if "fieldRef" in source:
            fields = {"metadata.name": self.name, "metadata.namespace": NAMESPACE}
            return fields[source["fieldRef"]["fieldPath"]]
        kind, resource = source["resourceFieldRef"]["resource"].split(".")
        return self.owner.container["resources"][kind][resource]

    def _volume(self, name: str) -> Path:
        owner = self.owner
        if name == owner.spec["volumeClaimTemplates"][0]["metadata"]["name"]:
            folder = self.claim
            (folder / "lost+found").mkdir(mode=0o700, parents=True, exist_ok=True)
        else:
            (volume,) = (it for it in owner.template["volumes"] if it["name"] == name)
            if "secret" in volume:
                return owner.folder / "secrets" / volume["secret"]["secretName"]
            folder = Path(tempfile.mkdtemp(dir=owner.folder))
        os.chown(folder, 0, owner.template["securityContext"]["fsGroup"])
        folder.chmod(0o2775)
        return folder

    def start(self) -> None:
        """Each start has a new address and a new /dev/shm."""
        owner = self.owner
        number = next(owner.numbers)
        self.ip = f"10.0.0.{number}"
        owner.publish_names()
        mounts = owner.container["volumeMounts"]
        volumes = {mount["mountPath"]: self._volume(mount["name"]) for mount in mounts}
        words = owner.image.entrypoint + [expand(it, self.env) for it in owner.container["args"]]
        command = owner.image.command(volumes | {"/etc/hosts": owner.hosts}, words)
        connect = ["sh", "-ec", CONNECT_AND_RUN, "sh", str(os.getpid()), str(number)]
        with self.log.open("ab") as log:
            self.process = subprocess.Popen(
                ["unshare", "--net", *connect, *command], env=self.env, stdout=log, stderr=log
            )

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def _first_process(self) -> int:
        pid = self.process.pid
        return int(Path(f"/proc/{pid}/task/{pid}/children").read_text())

    def terminate(self) -> float:
        """Requires the node to end on SIGTERM within the grace period, and gives the seconds."""
        began = time.monotonic()
        os.kill(self._first_process(), signal.SIGTERM)
        code = self.process.wait(self.owner.template["terminationGracePeriodSeconds"])
        assert code == 128 + signal.SIGTERM, f"{self.name} ended with {code}"
        self.kill()
        return time.monotonic() - began

    def kill(self) -> None:
        if self.is_running():
            try:
                os.kill(self._first_process(), signal.SIGKILL)
            except (OSError, ValueError):
                self.process.kill()
            self.process.wait()
        self.ip = ""
        self.owner.publish_names()

    def delete_with_volume(self) -> None:
        self.kill()
        shutil.rmtree(self.claim)

    def execute(self, line: str) -> subprocess.CompletedProcess[str]:
        """Does what kubectl exec does."""
        user, group = self.owner.image.user.split(":")
        enter = f"nsenter -t {self._first_process()} -m -n -p -r -w -S {user} -G {group}"
        words = f"{enter} {line}".split()
        return subprocess.run(words, env=self.env, capture_output=True, text=True, timeout=300)

    def _port(self, name: str) -> int:
        return {it["name"]: it["containerPort"] for it in self.owner.container["ports"]}[name]

    def send(
        self, method: str, path: str, port: str = "https", seconds: float = 10, **request: Any
    ) -> tuple[int, bytes]:
        """Gives the status and the body. The status is 0 if there was no reply."""
        ip = self.ip
        if not ip or not self.is_running():
            return 0, b""
        link = http.client.HTTPSConnection(ip, self._port(port), timeout=seconds, context=UNCHECKED)
        try:
            link.request(method, path, **request)
            reply = link.getresponse()
            return reply.status, reply.read()
        except (OSError, http.client.HTTPException):
            return 0, b""
        finally:
            link.close()

    def _passes(self, name: str) -> bool:
        probe = self.owner.container[name]
        get = probe["httpGet"]
        assert get["scheme"] == "HTTPS"
        assert self.is_running(), f"{self.name} has stopped by itself"
        return self.send("GET", get["path"], get["port"], probe["timeoutSeconds"])[0] == 200

    def is_ready(self) -> bool:
        return self._passes("readinessProbe")

    def is_live(self) -> bool:
        return self._passes("livenessProbe")

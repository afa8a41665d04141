#!/usr/bin/env python3
"""Takes the pods of a release's examples/containers through their life, without Kubernetes.

It needs root, iproute2, npm and JAVA_HOME. Everything runs in namespaces of its own.
"""

import argparse
import ctypes
import json
import os
import re
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from image import Image
from pods import Pod, StatefulSet
from writer import PATIENCE_SECONDS, Writer

CLONE_NEWNET = 0x40000000


def wait_until(check: Callable[[Pod], bool], *pods: Pod) -> None:
    end = time.monotonic() + PATIENCE_SECONDS
    while not all(map(check, pods)):
        assert time.monotonic() < end, f"{check.__name__} fails for {[it.name for it in pods]}"
        time.sleep(0.1)


def output_of(pod: Pod, line: str) -> str:
    ran = pod.execute(line)
    assert ran.returncode == 0, f"{line}: {ran.stderr}"
    return ran.stdout


class Life:
    def __init__(self, release: Path, stateful_set: StatefulSet) -> None:
        self.release = release
        self.set = stateful_set
        self.pods = stateful_set.pods
        self.guide = (release / "docs/containers.md").read_text()
        self.create = self._from_guide(r"kubectl exec blackboard-0 -- (.* create)")
        self.writer = Writer(self.pods, self._make_secret())

    def _from_guide(self, pattern: str) -> str:
        return re.search(pattern, self.guide)[1]

    def _make_secret(self) -> str:
        """Follows the guide, and gives the owner's token."""
        folder = self.set.folder
        line = self._from_guide(r"(?m)^(blackboard credentials .*)")
        subprocess.check_output(f"{self.release}/bin/{line}", shell=True, cwd=folder)
        secret = folder / "secrets" / self._from_guide(r"create secret generic (\S+)")
        secret.mkdir(parents=True)
        for name in self._from_guide(r"--from-file=credentials/\{(.*)\}").split(","):
            shutil.copyfile(folder / "credentials" / name, secret / name)
        return (secret / "token").read_text().strip()

    def _ids(self) -> dict[str, int]:
        status = json.loads(output_of(self.pods[0], "blackboard cluster status --json"))
        ids = {node["address"].split(".")[0]: node["id"] for node in status["nodes"]}
        assert len(status["nodes"]) == len(self.pods), status
        return ids

    def start_in_any_order(self) -> None:
        for pod in self.pods[:0:-1]:
            pod.start()
        wait_until(Pod.is_live, *self.pods[1:])
        self.pods[0].start()
        wait_until(Pod.is_live, self.pods[0])
        assert not any(pod.is_ready() for pod in self.pods)
        assert "is created" in output_of(self.pods[0], self.create)
        wait_until(Pod.is_ready, *self.pods)

    def deploy(self) -> None:
        source = (self.release / "examples/Jobs.java").read_text()
        self.writer.insist("PUT", "/v1/spaces/jobs?source=Jobs.java", source)
        output_of(self.pods[0], self._from_guide(r"-- (blackboard deploy .*)"))
        assert "exists already" in output_of(self.pods[1], self.create)

    def crash_and_return_at_a_new_address(self) -> None:
        self._replace(self.pods[1], Pod.kill)

    def return_on_an_emptied_volume(self) -> None:
        self._replace(self.pods[0], Pod.delete_with_volume)

    def _replace(self, pod: Pod, end: Callable[[Pod], None]) -> None:
        ids = self._ids()
        with self.writer:
            end(pod)
            pod.start()
            wait_until(Pod.is_ready, *self.pods)
        assert self._ids() == ids

    def roll(self) -> None:
        """Only the probe holds it back, as under the disruption budget."""
        with self.writer:
            for pod in reversed(self.pods):
                print(f"  {pod.name} ended {pod.terminate():.1f} s after SIGTERM")
                # The others must serve without it, so the last one was really ready.
                saved = self.writer.saved
                wait_until(lambda _: self.writer.saved > saved + 50, pod)
                pod.start()
                wait_until(Pod.is_ready, pod)

    def empty_a_majority_while_the_last_is_down(self) -> None:
        ids = self._ids()
        *emptied, last = self.pods
        last.kill()
        for pod in emptied:
            pod.delete_with_volume()
        for pod in emptied:
            pod.start()
        wait_until(Pod.is_live, *emptied)
        refused = emptied[0].execute(self.create + " --timeout 5")
        assert refused.returncode == 1 and last.name in refused.stderr, refused
        assert not any(pod.is_ready() for pod in emptied)
        last.start()
        wait_until(Pod.is_live, last)

        def asks_for_the_word(pod: Pod) -> bool:
            return "accept-data-loss" in pod.execute("blackboard cluster status").stdout

        wait_until(asks_for_the_word, last)
        assert not any(pod.is_ready() for pod in self.pods)
        output_of(last, "blackboard cluster accept-data-loss")
        with self.writer:
            wait_until(Pod.is_ready, *self.pods)
        assert self._ids() == ids

    def scale_up(self) -> None:
        with self.writer:
            for _ in range(2):
                self.pods.append(Pod(self.set, len(self.pods)))
                self.pods[-1].start()
            wait_until(Pod.is_ready, *self.pods)
        assert set(self._ids()) == {pod.name for pod in self.pods}

    def scale_down(self) -> None:
        ids, leaving = self._ids(), self.pods[-2:]
        drain = self._from_guide(r"-- (blackboard cluster drain) ")
        with self.writer:
            output_of(self.pods[0], " ".join([drain, *(str(ids[it.name]) for it in leaving)]))
            for pod in leaving:
                assert pod.process.wait(PATIENCE_SECONDS) == 0
                # Kubernetes restarts it until the set shrinks, and it must not join again.
                pod.start()
                assert pod.process.wait(PATIENCE_SECONDS) == 0
                pod.delete_with_volume()
        del self.pods[-2:]
        assert set(self._ids()) == {pod.name for pod in self.pods}

    def stop_all(self) -> None:
        for pod in reversed(self.pods):
            pod.terminate()

    def start_all_at_new_addresses(self) -> None:
        for pod in self.pods:
            pod.start()
        with self.writer:
            wait_until(Pod.is_ready, *self.pods)

    def run(self, is_short: bool) -> None:
        middle = [
            self.deploy,
            self.crash_and_return_at_a_new_address,
            self.return_on_an_emptied_volume,
            self.roll,
            self.empty_a_majority_while_the_last_is_down,
            self.scale_up,
            self.roll,
            self.scale_down,
            self.scale_up,
            self.stop_all,
            self.start_all_at_new_addresses,
        ]
        try:
            for step in [self.start_in_any_order, *([] if is_short else middle), self.stop_all]:
                self._report(step)
        except Exception:
            for log in self.set.folder.glob("*.log"):
                print(f"--- {log.name}", *log.read_text().splitlines()[-30:], sep="\n")
            raise
        finally:
            for pod in self.pods:
                pod.kill()

    def _report(self, step: Callable[[], None]) -> None:
        began, before = time.monotonic(), self.writer.saved
        step()
        line = f"{step.__name__.replace('_', ' ')}: {time.monotonic() - began:.1f} s"
        if writes := self.writer.saved - before:
            line += f"; the slowest of {writes} writes took {self.writer.longest_seconds:.2f} s"
        print(line, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive", help="a release, as ./package makes it")
    parser.add_argument("--short", action="store_true", help="only start, create, probe and stop")
    options = parser.parse_args()
    if subprocess.run("unshare -nmpf --mount-proc true".split(), capture_output=True).returncode:
        print("The containers' test is skipped, since it may not make namespaces here.")
        return
    os.umask(0o022)
    with tempfile.TemporaryDirectory(prefix="blackboard-pods-") as name:
        folder = Path(name)
        subprocess.run(["tar", "xf", options.archive, "-C", name], check=True)
        (release,) = folder.iterdir()
        manifest = release / "examples/containers/kubernetes.yaml"
        objects = json.loads(subprocess.check_output(["npx", "--yes", "js-yaml@4.1.1", manifest]))
        if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
            raise OSError("cannot make a network namespace")
        image = Image(release, folder / "image")
        Life(release, StatefulSet(objects, image, folder)).run(options.short)


if __name__ == "__main__":
    main()

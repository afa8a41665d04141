"""A rolling upgrade from an earlier release, with faults while the two releases are mixed."""

import subprocess
import time
from collections.abc import Iterable
from pathlib import Path

import commands
from commands import HOME
from loads.space import until
from local import pasts
from local.cluster import SERVICES

MIXED_FAULTS = ["kill_one", "pause_one", "cut_one", "wipe", "kill_all", "power_majority"]
UNFINALIZED_FAULTS = ["power_all"]


def steps(chosen: list[str]) -> list[str]:
    """The upgrade's own steps, and between them those of its faults that are chosen."""
    mixed = [name for name in MIXED_FAULTS if name in chosen]
    unfinalized = [name for name in UNFINALIZED_FAULTS if name in chosen]
    return ["roll_some", *mixed, "roll_all", *unfinalized, "roll_back", "roll_all", "finalize"]


class Faults(pasts.Faults):
    def roll_some(self) -> None:
        """With three of five nodes, either release has the majority of some partitions."""
        self.roll(HOME, self.shuffled()[:3], self.one_service_each())

    def roll_all(self) -> None:
        self.roll(HOME, self.shuffled(), SERVICES)

    def roll_back(self) -> None:
        self.roll(self.cluster.first_release, self.shuffled(), SERVICES)

    def roll(self, release: Path, slots: list[str], services: Iterable[str]) -> None:
        releases = self.cluster.releases
        slots = [slot for slot in slots if releases[slot] != release]
        services = [name for name in services if releases[name] != release]
        releases |= dict.fromkeys(slots + services, release)
        self.restart_in_turn(slots)
        # The services of one graph have different numbers, so each graph lacks one at a time.
        for number in "123":
            self.restart_services(*(name for name in services if name.endswith(number)))

    def finalize(self) -> None:
        """A node dies at about the first attempt. Commands of the old release may refuse some."""
        cluster, victim = self.cluster, self.shuffled()[0]
        cluster.releases |= dict.fromkeys(cluster.slots, HOME)
        words = commands.line("blackboard", "cluster", "finalize", "--cluster", cluster.addresses)
        with subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL):
            time.sleep(self.random.uniform(0.3, 1))
            cluster.kill(victim)
            self.start([victim])
        until(lambda: cluster.operate("finalize").returncode == 0, "the upgrade's end")
        (cluster.folder / "record" / "upgraded").touch()

"""A release's commands, and the way to get earlier ones from this repository's history."""

import os
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

HOME = Path(__file__).resolve().parents[2]
COMMITS = {"0.4.0": "26755374", "0.5.0": "5fdb6f22", "0.6.0": "4c10362a", "0.7.0": "2fb2c5ce"}
PATIENCE_SECONDS = 600


class Broken(Exception):
    """The upgrade has not kept a promise."""


def require(holds: object, otherwise: str) -> None:
    if not holds:
        raise Broken(otherwise)


def wait_for(goal: str, is_reached: Callable[[], object]) -> None:
    end = time.monotonic() + PATIENCE_SECONDS
    while not is_reached():
        require(time.monotonic() < end, f"gave up waiting for {goal}")
        time.sleep(0.2)


@dataclass(frozen=True)
class Release:
    """An unpacked release or a checkout."""

    name: str
    folder: Path

    def line(self, command: str, *words: object) -> list[str]:
        return [str(self.folder / command), *map(str, words)]

    def attempt(self, command: str, *words: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            self.line(command, *words), capture_output=True, text=True, stdin=subprocess.DEVNULL
        )

    def run(self, command: str, *words: object) -> str:
        done = self.attempt(command, *words)
        require(done.returncode == 0, f"{' '.join(done.args)} failed: {done.stdout}{done.stderr}")
        return done.stdout

    def java(self, *words: object) -> list[str]:
        """A command line with this release's client on the class path."""
        built = self.folder / "target/builds/current/lib"
        lib = built.resolve() if built.exists() else self.folder / "lib"
        find = 'home=$0; source "$0/scripts/launch.sh"; find_jdk; exec "$JAVA_HOME/bin/java" "$@"'
        flags = "-Xmx256m", "--enable-native-access=ALL-UNNAMED", "-cp", f"{lib}/blackboard/*"
        return ["bash", "-c", find, str(self.folder), *flags, *map(str, words)]


def check_out(version: str) -> Path | None:
    """Its launchers build it when they are first run. None if the history is not here."""
    folder = HOME / "target" / f"release-{version}"
    if not folder.exists():
        archive = subprocess.run(
            ["git", "archive", COMMITS[version]], cwd=HOME, capture_output=True
        )
        if archive.returncode != 0:
            return None
        unfinished = folder.with_name(f"unfinished-{version}")
        shutil.rmtree(unfinished, ignore_errors=True)
        unfinished.mkdir(parents=True)
        subprocess.run(["tar", "-x", "-C", unfinished], input=archive.stdout, check=True)
        os.rename(unfinished, folder)
    return folder


if __name__ == "__main__":
    print(check_out(sys.argv[1]) or sys.exit("this checkout lacks the Git history"))

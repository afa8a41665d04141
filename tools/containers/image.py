"""Follows the shipped Dockerfile into a folder, with this machine standing in for its base."""

import json
import os
import shutil
import string
import subprocess
from pathlib import Path

BASE_JDK = "/opt/java/openjdk"
SYSTEM = ["usr", "bin", "sbin", "lib", "lib64", "etc/alternatives", "etc/java*"]
DEVICES = ["dev/null", "dev/random", "dev/urandom"]

# Its arguments are a root, pairs of a source and a place in that root, "--" and a command.
MOUNT_AND_RUN = """
root=$1
shift
mount --bind "$root" "$root"
while [ "$1" != -- ]; do mount --bind "$1" "$root$2"; shift 2; done
shift
mount -t proc proc "$root/proc"
mount -t tmpfs -o size=64m shm "$root/dev/shm"
exec "$@"
"""


class Image:
    def __init__(self, release: Path, root: Path) -> None:
        self.root = root
        self.env = {"JAVA_HOME": BASE_JDK, "PATH": f"{BASE_JDK}/bin:/usr/sbin:/usr/bin:/sbin:/bin"}
        self.user = "0:0"
        self.entrypoint: list[str] = []
        self.base = {str(path): path for name in SYSTEM + DEVICES for path in Path("/").glob(name)}
        self.base[BASE_JDK] = Path(os.environ["JAVA_HOME"])
        for folder in ("proc", "dev/shm"):
            (root / folder).mkdir(parents=True)
        for line in (release / "examples/containers/Dockerfile").read_text().splitlines():
            if line and not line.startswith("#"):
                self._follow(release, *line.split(" ", 1))

    def _follow(self, release: Path, instruction: str, rest: str) -> None:
        if instruction == "COPY":
            *sources, place = rest.split()
            target = self.root / place.lstrip("/")
            target.mkdir(parents=True, exist_ok=True)
            for source in (release / name for name in sources):
                if source.is_dir():
                    shutil.copytree(source, target, dirs_exist_ok=True)
                else:
                    shutil.copy(source, target)
        elif instruction == "RUN":
            subprocess.run(self.command({}, ["sh", "-c", rest]), env=self.env, check=True)
        elif instruction == "ENV":
            pairs = string.Template(rest).substitute(self.env).split()
            self.env.update(pair.split("=", 1) for pair in pairs)
        elif instruction == "USER":
            self.user = rest
        elif instruction == "ENTRYPOINT":
            self.entrypoint = json.loads(rest)
        elif instruction not in ("FROM", "EXPOSE"):
            raise ValueError(f"this test cannot follow {instruction}")

    def command(self, volumes: dict[str, Path], words: list[str]) -> list[str]:
        """Wraps a command so that it is the first process of new namespaces, inside the image."""
        mounts = []
        for place, source in (self.base | volumes).items():
            target = self.root / place.lstrip("/")
            target.parent.mkdir(parents=True, exist_ok=True)
            if source.is_dir():
                target.mkdir(exist_ok=True)
            else:
                target.touch()
            mounts += [str(source), place]
        return [
            *("unshare", "--mount", "--pid", "--kill-child"),
            *("sh", "-ec", MOUNT_AND_RUN, "sh", str(self.root), *mounts, "--"),
            *("chroot", f"--userspec={self.user}", str(self.root), *words),
        ]

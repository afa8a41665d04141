"""A node's own disk: an ext4 image that can stall, or lose what was not synced. It needs root."""

import fcntl
import os
import struct
import subprocess
from contextlib import contextmanager

SIZE_BYTES = 8 << 30
LOOP_MAJOR = 7
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2


class Disk:
    def __init__(self, folder):
        self.folder, self.image = folder, folder.with_suffix(".image")
        folder.mkdir()
        with open(self.image, "w") as image:
            image.truncate(SIZE_BYTES)
        run("mkfs.ext4", "-q", self.image)
        self.mount()

    def mount(self):
        # A sandbox that copied the mount table may keep the last device alive, and shut down.
        device = run("losetup", "--find", "--show", self.image)
        try:
            run("mount", "-o", "noinit_itable,discard", device, self.folder)
        finally:
            run("losetup", "--detach", device)

    def mounted(self):
        """The folder, if it is the image. Stopping the machine's own disk would be a disaster."""
        if not self.folder.is_mount() or os.major(self.folder.stat().st_dev) != LOOP_MAJOR:
            raise RuntimeError(f"{self.folder} is not a mounted image")
        return self.folder

    def cut_power(self):
        (self.mounted() / "unsynced").write_text("this must not survive")
        descriptor = os.open(self.mounted(), os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        finally:
            os.close(descriptor)

    def restore_power(self):
        run("umount", self.folder)
        self.mount()
        canary = self.folder / "unsynced"
        if canary.exists() and canary.read_text():
            raise RuntimeError("the power cut kept an unsynced write, so it proves nothing")
        canary.unlink(missing_ok=True)

    @contextmanager
    def stalled(self):
        try:
            run("fsfreeze", "--freeze", self.mounted())
            yield
        finally:
            run("fsfreeze", "--unfreeze", self.mounted())

    @contextmanager
    def filled(self):
        filler = self.mounted() / "filler"
        # It fails for lack of room, having taken all that there is.
        subprocess.run(["fallocate", "-l", str(SIZE_BYTES), filler], capture_output=True)
        try:
            yield
        finally:
            filler.unlink()

    def close(self):
        run("umount", self.folder)
        self.image.unlink()


def run(*words):
    done = subprocess.run(words, capture_output=True, text=True)
    if done.returncode != 0:
        raise RuntimeError(f"{words[0]} failed: {done.stderr}")
    return done.stdout.strip()

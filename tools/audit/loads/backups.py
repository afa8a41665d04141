"""Backs up a workload's space while it runs, and restores the last backup at the end."""

import commands
from record import now


class Backups:
    def __init__(self, load):
        self.load, self.taken = load, []
        self.cluster = "--cluster", load.options.cluster

    def take(self):
        load = self.load
        begin, file = now(), load.options.record / f"{load.name}-{len(self.taken)}.backup"
        space = "--space", f"audit-{load.name}"
        command = commands.installed(load.options, "blackboard")
        done = commands.attempt(command, "backup", *self.cluster, *space, file)
        load.recorder.add("backup", exit=done.returncode, file=file.exists(), said=done.stderr)
        if done.returncode == 0:
            self.taken.append((begin, file))

    def restore(self, file):
        """Restores onto another count of partitions, and gives the copy's path."""
        name = f"audit-{self.load.name}-copy"
        self.load.drop(copy := f"/v1/spaces/{name}")
        where = *self.cluster, "--space", name, "--partitions", 3
        commands.output("blackboard", "restore", *where, file)
        self.load.settle("copy.await", copy)
        return copy

    def restore_last(self, scans):
        """Scans each of the copy's types under its op."""
        for begin, file in self.taken[-1:]:
            copy = self.restore(file)
            for op, kind in scans.items():
                self.load.scan(op, kind, space=copy)
            self.load.recorder.add(f"{self.load.name}.restored", begin=begin)

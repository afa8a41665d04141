"""Upgrades programs, and pauses and resumes rules, while everything else goes on."""

import itertools
import random
import time
from urllib.parse import quote

from calls import Caller
from commands import HOME
from loads.bank import Bank
from loads.relay import Relay

PAUSED_SPACES = ["audit-jobs", "audit-roads", "audit-relay", "audit-pots", "audit-shop"]


class Upgrades:
    def __init__(self, options, recorder):
        self.caller = Caller(options.http, recorder)
        self.editions = itertools.count(2)

    def prepare(self):
        pass

    def steps(self):
        return [(self.upgrade, 8), (self.pause, 10), (self.revise_rush, 8)]

    def upgrade(self):
        edition = next(self.editions)
        for load in Bank, Relay:
            file = HOME / load.program
            source = file.read_text().replace("EDITION = 1", f"EDITION = {edition}")
            if load is Bank:
                source = source.replace("long edition)", "long edition, long added)")
                source = source.replace("EDITION));", "EDITION, EDITION));")
            path = f"/v1/spaces/audit-{load.name}?source={file.name}"
            self.caller.call(
                f"{load.name}.upgrade", "PUT", path, source, timeout=20, edition=edition
            )
        if edition % 3 == 0:
            self.caller.call("rollback", "POST", "/v1/spaces/audit-relay/rollback", timeout=20)

    def pause(self):
        space = f"/v1/spaces/{random.choice(PAUSED_SPACES)}"
        rule = random.choice(self.caller.call("space", "GET", space)["got"]["rules"])["name"]
        self.caller.call("pause", "POST", f"{space}/rules/{quote(rule)}/pause", timeout=20)
        time.sleep(1)
        self.finish()

    def revise_rush(self):
        """Its rule for origins has no triggers, so this switches the program and holds nothing."""
        for verb in "pause", "resume":
            path = f"/v1/spaces/audit-rush/rules/define%20origin/{verb}"
            self.caller.call("rush.revise", "POST", path, timeout=20)

    def finish(self):
        """Resumes every paused rule: a pause that got no reply may have arrived late."""
        for name in PAUSED_SPACES:
            space = f"/v1/spaces/{name}"
            for rule in self.caller.call("space", "GET", space)["got"]["paused_rules"]:
                self.caller.call(
                    "resume", "POST", f"{space}/rules/{quote(rule)}/resume", timeout=20
                )

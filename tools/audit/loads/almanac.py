"""Rows that expire into a bag, among some whose time is still far off."""

import random
import time
from datetime import UTC, datetime

from loads.space import SpaceLoad, until

AGE_SECONDS = 3
FAR_OFF_SECONDS = 86_400


def seconds_of(entry: dict) -> float:
    return datetime.fromisoformat(entry["at"]).timestamp()


class Almanac(SpaceLoad):
    name = "almanac"
    program = "audit/programs/Almanac.java"

    def steps(self):
        return [(self.enter, 0.5), (self.look, 2)]

    def enter(self) -> None:
        leads = random.choices([0, 2, FAR_OFF_SECONDS], [6, 3, 1], k=5)
        times = [datetime.fromtimestamp(time.time() + lead, UTC).isoformat() for lead in leads]
        self.write("almanac.enter", "Entry", [{"id": next(self.ids), "at": at} for at in times])

    def look(self) -> None:
        gone = self.scan("almanac.page", "Expired")["tuples"]
        self.recorder.add("almanac.gone", ids=[it["id"] for it in gone], clock=time.time())

    def has_only_far_off(self) -> bool:
        left = self.scan("almanac.left", "Entry")["tuples"]
        return all(seconds_of(it) > time.time() + FAR_OFF_SECONDS / 2 for it in left)

    def finish(self) -> None:
        until(lambda: self.has_only_far_off() or time.sleep(1), "the end of the due rows")
        self.look()

#!/usr/bin/env python3
# A rule with a short timer is paused, and one with a longer timer gathers from its bag. Passes if
# the first gets its triggers after the resume. CONTROL=1 pauses nothing.

import time

from harness.cluster import CONTROL, Cluster, main


PROGRAM = """record Event(long user, boolean urgent) {}
record Alarm(long user) {}
public void define(Rules r) {
  var ids = r.hashed(Long.class);
  var events = r.bag(Event.class, ids, Event::user);
  var alarms = r.bag(Alarm.class, ids, Alarm::user);
  r.rule("alarm", events).when(Event::urgent).after(Duration.ofSeconds(1))
      .fire((event, out) -> out.emit(alarms, new Alarm(event.user())));
  r.rule("digest", events).after(Duration.ofSeconds(3)).with(events.gather())
      .fire((event, rest, out) -> {});
}"""


def test(folder: str) -> bool:
    with Cluster(folder, nodes=1) as c:
        assert c.deploy("s", PROGRAM, 1)[0] == 200
        if not CONTROL:
            c.must("POST", "/v1/spaces/s/rules/alarm/pause")
        c.write("s", "Event", [{"user": 1, "urgent": urgent} for urgent in (True, False)])
        time.sleep(6)
        c.must("POST", "/v1/spaces/s/rules/alarm/resume")
        assert c.finish("s")["finished"]
        return not c.read("s", "Alarm")


main(test)

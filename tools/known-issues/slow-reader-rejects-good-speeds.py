#!/usr/bin/env python3
# A Kafka reader's clock is ten minutes slow, and the speeds have the true observed_at. Then its
# clock is mended. Passes if no row is lost. CONTROL=1 leaves observed_at out, and the same reader
# pauses as promised.

import time

from harness.broker import CONTROL, clock, main, say, until, weights, within


def case(rig):
    rig.start()
    rig.load_town()
    url = rig.serve()
    rig.kafka("create", "speeds", 1)
    rig.produce(
        "speeds",
        [
            row if CONTROL else f"from,to,km/h,observed_at\n{row},{int(time.time())}"
            for row in ("1,2,0", "2,3,5")
        ],
    )
    slow = rig.follow(url, "speeds", "--speeds", env=clock("-600s"))
    until("it has the partition", lambda: "Working on" in slow.text() or not slow.alive())
    within(10, lambda: rig.committed("meridian-speeds") == 2)
    slow.stop()
    say("the slow reader:", slow.text())
    rig.follow(url, "speeds", "--speeds")
    within(45, lambda: len(weights(url)) == 2)
    say(
        "with a right clock: traffic",
        weights(url),
        "offset",
        rig.committed("meridian-speeds"),
        "set aside",
        len(rig.dump("speeds.rejected")),
    )
    return len(weights(url)) != 2


main(case)

#!/usr/bin/env python3
# A Kafka reader's clock is eight hours fast, so it pauses. It is stopped, and one with a right
# clock is started. Passes if that one saves the row within 90 s. CONTROL=1 makes the first clock
# eight hours slow.


from harness.broker import CONTROL, clock, main, say, until, weights, within


def case(rig):
    rig.start()
    rig.load_town()
    url = rig.serve()
    rig.kafka("create", "speeds", 1)
    rig.produce("speeds", ["1,2,0"])
    first = rig.follow(url, "speeds", "--speeds", env=clock("-8h" if CONTROL else "+8h"))
    until("it names the clock", lambda: "clock" in first.text())
    first.stop()
    say("the first reader:", first.text()[-200:])
    second = rig.follow(url, "speeds", "--speeds")
    within(90, lambda: weights(url))
    say("its successor:", second.text(), "traffic", weights(url))
    return not weights(url)


main(case)

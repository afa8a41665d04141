#!/usr/bin/env python3
# One HTTP caller sends tuples that the program's refuseWrites forbids, while others send sound
# ones. CONTROL=1 has it send tuples that the record's constructor refuses instead.

import collections
import threading
import time

from harness.nodes import CONTROL, Node, call, deploy, healthy, need, ok, run, say


SOURCE = """import blackboard.api.*;
public class App implements Program {
  record Payment(long id, long cents) {
    Payment { if (cents == 0) throw new IllegalArgumentException("no amount"); }
  }
  public void define(Rules r) {
    r.bag(Payment.class, r.hashed(Long.class), Payment::id)
        .refuseWrites(it -> it.cents() < 0, "only the rules make refunds");
  }
}"""
PATH = "/v1/spaces/s/tuples/Payment"


def main():
    Node("n1", 0, "--create")
    need(healthy(0, 1), "the node is not healthy")
    deploy(0, SOURCE, "App", options=("--partitions", 2))
    sound, bad, end = [], [], time.time() + 8

    def send(replies, cents):
        for id in range(100000):
            if time.time() > end:
                return
            replies.append(call(0, "POST", PATH, [{"id": id, "cents": cents}]))

    threads = [threading.Thread(target=send, args=(sound, 100)) for _ in range(8)]
    threads.append(threading.Thread(target=send, args=(bad, 0 if CONTROL else -100)))
    for it in threads:
        it.start()
    for it in threads:
        it.join()
    say("the faulty caller got", dict(collections.Counter(code for code, _ in bad)))
    say("the sound callers got", dict(collections.Counter(code for code, _ in sound)))
    need(
        bad and all(code in (400, 403) for code, _ in bad) and len(sound) > 100,
        "the load did not run as planned",
    )
    wronged = [reply for code, reply in sound if code in (400, 403)]
    say("for example", wronged[:1], "- stored:", ok(0, "GET", PATH + "/count"))
    return not wronged


run(main)

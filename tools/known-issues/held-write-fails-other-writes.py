#!/usr/bin/env python3
# While a partition lacks its majority, one HTTP caller repeats a write to a key that a waiting task
# holds. Others write rows that nothing holds. CONTROL=1 sends the first caller's writes to another
# node.

import threading
import time

from harness.nodes import CONTROL, call, cluster, deploy, healthy, need, ok, run, say
from harness.outage import each


SOURCE = """import blackboard.api.*;
public class App implements Program {
  record Account(long id, long balance) {} record Transfer(long from, long to) {}
  public void define(Rules r) {
    var ids = r.hashed(Long.class); var accounts = r.table(Account.class, ids, Account::id);
    r.rule("transfer", r.bag(Transfer.class, ids, Transfer::from))
        .with(accounts.existing(Transfer::from)).with(accounts.existing(Transfer::to))
        .fire((t, a, b, out) -> {
          a.set(new Account(t.from(), a.get().balance() - 1));
          b.set(new Account(t.to(), b.get().balance() + 1));
        });
  }
}"""
S, IDS = "/v1/spaces/s/tuples/", range(80)


def main():
    nodes = cluster(5)
    deploy(0, SOURCE, "App", options=("--partitions", 10, "--replicas", 3))
    need(healthy(0, 5), "the cluster is not healthy")
    for slot in (0, 1):
        ok(slot, "POST", S + "Account", [{"id": id, "balance": 100} for id in IDS])
    nodes[4].kill()
    nodes[5].kill()
    time.sleep(4)
    up = each(lambda id: call(0, "GET", S + "Account?id=%d" % id)[0] == 200, IDS)
    live, lost = [id for id in IDS if up[id]], [id for id in IDS if not up[id]]
    need(live and lost, "no partition lost its majority")
    held, free = live[0], live[1:]
    ok(0, "POST", S + "Transfer", [{"from": held, "to": lost[0]}])
    time.sleep(1)
    end, replies, stuck = time.time() + 35, [], []

    def write(slot, id, into):
        for _ in range(200):
            if time.time() > end:
                return
            began = time.time()
            code, reply = call(slot, "POST", S + "Account", [{"id": id, "balance": 7}], timeout=40)
            into.append((id, code, time.time() - began, reply))
            time.sleep(0.5)

    threads = [threading.Thread(target=write, args=(0, id, replies)) for id in free]
    threads += [threading.Thread(target=write, args=(1 if CONTROL else 0, held, stuck))]
    for it in threads:
        it.start()
    for it in threads:
        it.join()
    say("the writes to the held key got", [code for _, code, _, _ in stuck])
    need(all(code in (429, 503) for _, code, _, _ in stuck), "the key was not held")
    failed = [it for it in replies if it[1] != 200]
    slow = [it for it in replies if it[2] > 5]
    say(
        "of %d writes to other keys on sound partitions, %d failed and %d took over 5 s"
        % (len(replies), len(failed), len(slow))
    )
    for id in sorted({it[0] for it in failed + slow}):
        say("key", id, [(code, round(took, 1)) for key, code, took, _ in replies if key == id])
    say(failed[:1])
    return not failed and not slow


run(main)

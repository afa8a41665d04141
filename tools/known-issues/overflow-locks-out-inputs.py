#!/usr/bin/env python3
# flake8: noqa: E501,E731
# Transfers wait for money in a space well under its quota. A client then writes the funded
# accounts, and all must fire. RUNS=1 is the same in runs. CONTROL=1 has fewer transfers. It may
# pass by chance.


from harness.overload import (
    CONTROL,
    call,
    cluster,
    dead,
    deploy,
    end,
    env,
    memory,
    report,
    say,
    short,
)

HEAP = env("HEAP", 256)
N = env("N", 20000 if CONTROL else 230000)
A = env("A", 1000)
RUNS = env("RUNS", 0)
cluster(HEAP, env("NODES", 1))
deploy(
    "s",
    "Bank",
    """
import blackboard.api.*;
public class Bank implements Program {
  public record Account(long id, long balance) {}
  public record Transfer(long from, long to) {}
  public void define(Rules rules) {
    %s
    var ids = rules.hashed(Long.class);
    var accounts = rules.table(Account.class, ids, Account::id);
    rules.rule("transfer", rules.bag(Transfer.class, ids, Transfer::from))
        .with(accounts.existing(Transfer::from)).with(accounts.existing(Transfer::to))
        .when((t, from, to) -> from.get().balance() > 0 || to.get().balance() < 0)
        .fire((t, from, to, out) -> {
          from.set(new Account(t.from(), from.get().balance() - 1));
          to.set(new Account(t.to(), to.get().balance() + 1));
        });
  }
}"""
    % ("rules.inRuns();" if RUNS else ""),
    8,
)
S = "/v1/spaces/s"
import random

random.seed(1)
sent = 0
call(0, "POST", S + "/tuples/Account", [{"id": i, "balance": 0} for i in range(A)])
while sent < N:
    s, r = call(
        0,
        "POST",
        S + "/tuples/Transfer",
        [{"from": random.randrange(A), "to": random.randrange(A)} for _ in range(5000)],
    )
    if s != 200:
        say("write", s, short(r))
        break
    sent += 5000
say("transfers saved:", sent)
say(call(0, "POST", S + "/await?wait_ms=10000"), memory(0))
accounts = [{"id": i, "balance": 100000} for i in range(A)]
for attempt in range(2):
    s, r = call(
        0, "POST", S + "/tuples/Account", accounts, {"Idempotency-Key": "accounts"}, timeout=45
    )
    say("write the accounts:", s, short(r))
    if s == 200:
        break


def waits():
    return call(0, "POST", S + "/await?wait_ms=5000")[1]


def left():
    return call(0, "GET", S + "/stats")[1] and memory(0)['{use="tuples"}']


still = 0
before = left()
for _ in range(30):
    r = waits()
    now = left()
    still = still + 1 if now == before else 0
    before = now
    if r.get("finished") or still >= 5 or dead():
        break
say(r, memory(0))
report()
if dead():
    end(2, "a node ended")
if r.get("finished"):
    n = call(0, "GET", S + "/tuples/Transfer/count")[1]["count"]
    end(0, "all fired") if n == 0 else end(2, n, "left")
end(1, "BUG: the rows that the waiting tasks need never get in") if still >= 5 else end(
    2, "still going"
)

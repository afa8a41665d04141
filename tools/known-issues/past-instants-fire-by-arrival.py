#!/usr/bin/env python3
# A task emits two `at` timers whose instants have passed, the later one first, and an untimed
# trigger between them. CONTROL=1 leaves that trigger out.

from harness.one_node import CONTROL, deploy, judge, node, ok, read, write

RECORDS = """record Start(long id) {} record Timer(long id, Instant at) {} record Plain(long id) {}
record Log(long id, String text) {}"""
RULES = """var logs = rules.table(Log.class, ids, Log::id);
var timers = rules.bag(Timer.class, ids, Timer::id);
var plain = rules.bag(Plain.class, ids, Plain::id);
rules.rule("timer", timers).at(Timer::at).with(logs.slot()).fire((it, log, _) ->
    log.set(new Log(it.id(), log.get().text() + " " + it.at().getEpochSecond())));
rules.rule("plain", plain).with(logs.slot()).fire((_, _, _) -> {});
rules.rule("start", rules.bag(Start.class, ids, Start::id)).fire((it, out) -> {
  out.emit(timers, new Timer(it.id(), Instant.ofEpochSecond(2000)));
  %s
  out.emit(timers, new Timer(it.id(), Instant.ofEpochSecond(1000)));
});"""


def main() -> bool:
    node()
    deploy("s", RECORDS, RULES % ("" if CONTROL else "out.emit(plain, new Plain(it.id()));"), 1)
    write("s", "Log", [{"id": 1, "text": ""}])
    write("s", "Start", [{"id": 1}])
    assert ok("POST", "s/await?wait_ms=60000")["finished"]
    order = read("s", "Log")[0]["text"].split()
    print(order)
    assert len(order) == 2
    return order != ["1000", "2000"]


judge(main)

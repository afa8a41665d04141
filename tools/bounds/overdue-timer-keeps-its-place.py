#!/usr/bin/env python3
# A task emits two `at` timers whose instants have passed, the later one first. At one key an
# untimed trigger lies between them, and all three must keep their order. At another key they must
# go by their instants. CONTROL=1 wants that of both keys, which cannot be.

from harness.one_node import CONTROL, deploy, judge, node, ok, read, write

RECORDS = """record Start(long id) {} record Timer(long id, Instant at) {} record Plain(long id) {}
record Log(long id, String text) {}"""
RULES = """var logs = rules.table(Log.class, ids, Log::id);
var timers = rules.bag(Timer.class, ids, Timer::id);
var plain = rules.bag(Plain.class, ids, Plain::id);
rules.rule("timer", timers).at(Timer::at).with(logs.slot()).fire((it, log, _) ->
    log.set(new Log(it.id(), log.get().text() + " " + it.at().getEpochSecond())));
rules.rule("plain", plain).with(logs.slot()).fire((it, log, _) ->
    log.set(new Log(it.id(), log.get().text() + " plain")));
rules.rule("start", rules.bag(Start.class, ids, Start::id)).fire((it, out) -> {
  out.emit(timers, new Timer(it.id(), Instant.ofEpochSecond(2000)));
  if (it.id() == 1) out.emit(plain, new Plain(it.id()));
  out.emit(timers, new Timer(it.id(), Instant.ofEpochSecond(1000)));
});"""


def order_at(key: int) -> list[str]:
    write("s", "Log", [{"id": key, "text": ""}])
    write("s", "Start", [{"id": key}])
    assert ok("POST", "s/await?wait_ms=60000")["finished"]
    order: list[str] = read("s", "Log", f"id={key}")[0]["text"].split()
    print(order)
    return order


def main() -> bool:
    node()
    deploy("s", RECORDS, RULES, 1)
    mixed = order_at(1)
    if CONTROL:
        return mixed.index("1000") > mixed.index("2000")
    return mixed != ["2000", "plain", "1000"] or order_at(2) != ["1000", "2000"]


judge(main)

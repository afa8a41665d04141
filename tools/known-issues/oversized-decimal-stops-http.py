#!/usr/bin/env python3
# flake8: noqa: E501
# One write of 29 bytes, with a decimal far beyond the limit, stops a node's HTTP API for all spaces
# if the record rounds that field.
"""A decimal far beyond the limit goes to a record that rounds it. CONTROL=1 sends it to a record without a constructor."""


from harness import require_isolation
from harness.nodes import (
    CONTROL,
    Node,
    address,
    call,
    command,
    deploy,
    healthy,
    must,
    need,
    run,
    say,
    until,
    write,
)

require_isolation()

PRICES = """import blackboard.api.*; import java.math.*;
public class Prices implements Program {
  record Price(long id, BigDecimal amount) { Price { amount = amount.setScale(2, RoundingMode.HALF_EVEN); } }
  record Plain(long id, BigDecimal amount) {}
  public void define(Rules r) { var ids = r.hashed(Long.class); r.table(Price.class, ids, Price::id); r.table(Plain.class, ids, Plain::id); }
}"""


def main():
    node = Node("n", 0, "--create")
    need(healthy(0, 1), "not healthy")
    deploy(0)
    deploy(0, PRICES, "Prices", "prices")
    path = "/v1/spaces/prices/tuples/" + ("Plain" if CONTROL else "Price")
    must(0, "POST", path, '{"id":1,"amount":1.5}')
    need(write(0, [1]), "a write")
    say("the odd price:", call(0, "POST", path, '{"id":1,"amount":1e200000000}', timeout=10))
    served = until(lambda: write(0, [2], timeout=5), 30)
    health = call(0, "GET", "/health", timeout=5)[0]
    say("a write to another space:", served, "; /health:", health, "; running:", node.alive())
    say(
        "the same space by a command:",
        command("count", "Row", "--cluster", address(0), "--space", "s"),
        node.tail(2),
    )
    return served and health == 200


run(main)

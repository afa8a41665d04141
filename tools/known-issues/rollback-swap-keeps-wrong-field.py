#!/usr/bin/env python3
# flake8: noqa: E501
# Rolled-back rules swap two nested orders, and replace a third, that differ only in a newer field.
# CONTROL=1 does not roll back.


from harness.one_node import CONTROL, deploy, finish, judge, node, ok, parked, read, write

RULES = """
var carts = rules.table(Cart.class, ids, Cart::id);
rules.rule("swap", rules.bag(Swap.class, ids, Swap::a)).with(carts.existing(Swap::a)).with(carts.existing(Swap::b)).fire((s, a, b, out) -> {
  Cart x = a.get(), y = b.get(); a.set(new Cart(x.id(), y.order())); b.set(new Cart(y.id(), x.order())); });
rules.rule("put", rules.bag(Put.class, ids, Put::id)).with(carts.slot()).fire((p, c, out) -> c.set(new Cart(p.id(), p.order())));"""
BOTH = "public record Swap(long a, long b) {} public record Cart(long id, Order order) {} public record Put(long id, Order order) {}"
OLD = BOTH + "public record Order(String item) {}"
NEW = BOTH + "public record Order(String item, long tip) {}"


def main():
    node()
    deploy("s", OLD, RULES, 2)
    deploy("s", NEW, RULES)
    write("s", "Cart", [dict(id=i, order=dict(item="tea", tip=i)) for i in (1, 2, 3)])
    ok("POST", "s/rules/put/pause")
    write("s", "Put", [dict(id=3, order=dict(item="tea", tip=0))])
    if not CONTROL:
        ok("POST", "s/rollback")
    ok("POST", "s/rules/put/resume")
    write("s", "Swap", [dict(a=1, b=2)])
    finish("s")
    print("parked:", len(parked("s")))
    deploy("s", NEW, RULES)
    ok("POST", "s/parked/all/retry")
    finish("s")
    tips = {c["id"]: c["order"]["tip"] for c in read("s", "Cart")}
    print(tips)
    return tips != {1: 2, 2: 1, 3: 0}


judge(main)

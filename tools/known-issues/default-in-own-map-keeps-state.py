#!/usr/bin/env python3
# A rule puts a static list into a new map, and changes it through that map.
# CONTROL=1 makes the list inside the task.

from harness.one_node import CONTROL, deploy, judge, node, ok, read, write

RECORDS = """record Add(long user, String item) {} record Cart(long user, List<String> items) {}
static final List<String> NONE = new ArrayList<>();"""
RULES = """var carts = rules.table(Cart.class, ids, Cart::user);
rules.rule("add", rules.bag(Add.class, ids, Add::user)).with(carts.slot()).fire((add, cart, _) -> {
  Map<Long, List<String>> lists = new TreeMap<>();
  lists.put(add.user(), %s);
  lists.get(add.user()).add(add.item());
  cart.set(new Cart(add.user(), lists.get(add.user())));
});"""


def main() -> bool:
    node()
    try:
        deploy("s", RECORDS, RULES % ("new ArrayList<>()" if CONTROL else "NONE"), 1)
    except RuntimeError as refusal:
        if CONTROL or "outside the rule" not in str(refusal):
            raise
        return False
    write("s", "Add", [{"user": 1, "item": "tea"}, {"user": 2, "item": "jam"}])
    assert ok("POST", "s/await?wait_ms=60000")["finished"]
    return any(len(cart["items"]) > 1 for cart in read("s", "Cart"))


judge(main)

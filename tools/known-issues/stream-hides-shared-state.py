#!/usr/bin/env python3
# A rule gets a static list out of a stream, and changes it. CONTROL=1 makes the list inside the
# task.

from harness.one_node import CONTROL, deploy, judge, node, ok, read, write

RECORDS = """record Add(long user, String item) {} record Cart(long user, List<String> items) {}
static final List<String> NONE = new ArrayList<>();"""
RULES = """var carts = rules.table(Cart.class, ids, Cart::user);
rules.rule("add", rules.bag(Add.class, ids, Add::user)).with(carts.slot()).fire((add, cart, _) -> {
  List<String> items = List.of(add).stream().map(_ -> %s).findFirst().orElseThrow();
  items.add(add.item());
  cart.set(new Cart(add.user(), items));
});"""


def main() -> bool:
    node()
    try:
        deploy("s", RECORDS, RULES % ("new ArrayList<String>()" if CONTROL else "NONE"), 1)
    except RuntimeError as refusal:
        if CONTROL or "outside the rule" not in str(refusal):
            raise
        print(refusal)
        return False
    write("s", "Add", [{"user": 1, "item": "tea"}, {"user": 2, "item": "jam"}])
    assert ok("POST", "s/await?wait_ms=60000")["finished"]
    carts = read("s", "Cart")
    print(carts)
    assert len(carts) == 2
    return any(len(cart["items"]) > 1 for cart in carts)


judge(main)

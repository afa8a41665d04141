#!/usr/bin/env python3
# A rule changes a list in a constant default's map, in a lambda that it gives to forEach.
# CONTROL=1 makes the default inside the task.

from harness.one_node import CONTROL, deploy, judge, node, ok, read, write

RECORDS = """record Add(long user, String item) {}
record Cart(long user, Map<String, List<String>> shelves) {}
static Cart fresh() { return new Cart(0, new TreeMap<>(Map.of("food", new ArrayList<>()))); }
static final Cart EMPTY = fresh();"""
RULES = """var carts = rules.table(Cart.class, ids, Cart::user);
rules.rule("add", rules.bag(Add.class, ids, Add::user)).with(carts.slot()).fire((add, slot, _) -> {
  Cart cart = slot.orElse(%s);
  cart.shelves().forEach((_, items) -> items.add(add.item()));
  slot.set(new Cart(add.user(), cart.shelves()));
});"""


def main() -> bool:
    node()
    try:
        deploy("s", RECORDS, RULES % ("fresh()" if CONTROL else "EMPTY"), 1)
    except RuntimeError as refusal:
        if CONTROL or "outside the rule" not in str(refusal):
            raise
        return False
    write("s", "Add", [{"user": 1, "item": "tea"}, {"user": 2, "item": "jam"}])
    assert ok("POST", "s/await?wait_ms=60000")["finished"]
    return any(len(cart["shelves"]["food"]) > 1 for cart in read("s", "Cart"))


judge(main)

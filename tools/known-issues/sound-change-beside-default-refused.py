#!/usr/bin/env python3
# A rule uses a constant default only for the triggers that change nothing, so it is sound.
# CONTROL=1 makes a new default for all triggers.

from harness.one_node import CONTROL, deploy, judge, node

RECORDS = """record Visit(long user, boolean buys) {} record Cart(long user, List<String> items) {}
static final Cart EMPTY = new Cart(0, new ArrayList<>());"""
RULES = """var carts = rules.table(Cart.class, ids, Cart::user);
rules.rule("visit", rules.bag(Visit.class, ids, Visit::user)).with(carts.slot())
  .fire((visit, slot, _) -> {
    Cart fresh = new Cart(visit.user(), new ArrayList<>());
    Cart cart = slot.orElse(visit.buys() ? fresh : %s);
    if (visit.buys()) {
      cart.items().add("tea");
      slot.set(cart);
    }
  });"""


def main() -> bool:
    node()
    try:
        deploy("s", RECORDS, RULES % ("fresh" if CONTROL else "EMPTY"), 1)
    except RuntimeError as refusal:
        if "outside the rule" not in str(refusal):
            raise
        print(refusal)
        return True
    return False


judge(main)

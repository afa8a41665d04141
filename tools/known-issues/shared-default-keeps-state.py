#!/usr/bin/env python3
# flake8: noqa: E501
# `deploy` accepts a rule that changes a static default row got from `slot.orElse`, and one user's
# data then lands in another's row.
# CONTROL=1 makes the empty row inside the task.


from harness.one_node import CONTROL, deploy, finish, judge, node, parked, read, write


def main():
    node()
    empty = "new Cart(0, new ArrayList<>())" if CONTROL else "EMPTY"
    try:
        deploy(
            "s",
            "public record Add(long user, String item) {} public record Cart(long user, List<String> items) {} static final Cart EMPTY = new Cart(0, new ArrayList<>());",
            """
var carts = rules.table(Cart.class, ids, Cart::user);
rules.rule("add", rules.bag(Add.class, ids, Add::user)).with(carts.slot()).fire((add, cart, out) -> {
  List<String> items = cart.orElse(%s).items();
  items.add(add.item());
  cart.set(new Cart(add.user(), items));
});"""
            % empty,
            1,
        )
    except RuntimeError as e:
        if " 400 " in str(e) and "P.java:" in str(e):
            print("refused:", e)
            return False
        raise
    for user, item in (1, "tea"), (2, "jam"):
        write("s", "Add", [dict(user=user, item=item)])
        finish("s")
    carts = read("s", "Cart")
    print(carts, "parked:", len(parked("s")))
    return any(len(cart["items"]) > 1 for cart in carts)


judge(main)

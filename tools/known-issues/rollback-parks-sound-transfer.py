#!/usr/bin/env python3
# After a rollback, a transfer leaves one account with the balance that the other had. It must
# fire, and each row keep its newer field. CONTROL=1 transfers another amount.

from harness.one_node import CONTROL, deploy, judge, node, ok, parked, read, write

RECORDS = "record Account(long id, long balance%s) {} record Pay(long from, long to, long sum) {}"
BODY = """var accounts = rules.table(Account.class, ids, Account::id);
rules.rule("pay", rules.bag(Pay.class, ids, Pay::from))
    .with(accounts.existing(Pay::from))
    .with(accounts.existing(Pay::to))
    .fire((pay, from, to, out) -> {
      from.set(new Account(pay.from(), from.get().balance() - pay.sum()%s));
      to.set(new Account(pay.to(), to.get().balance() + pay.sum()%s));
    });"""


def accounts(paid: int) -> list[dict]:
    return [dict(id=1, balance=100 - paid, owner="Ann"), dict(id=2, balance=70 + paid, owner="Bo")]


def main() -> bool:
    node()
    deploy("s", RECORDS % "", BODY % ("", ""), 1)
    deploy("s", RECORDS % ", String owner", BODY % (", from.get().owner()", ", to.get().owner()"))
    write("s", "Account", accounts(0))
    ok("POST", "s/rollback")
    paid = 7 if CONTROL else 30
    write("s", "Pay", [{"from": 1, "to": 2, "sum": paid}])
    ok("POST", "s/await")
    if tasks := parked("s"):
        print(tasks)
        assert "this program does not know" in str(tasks)
        return True
    ok("POST", "s/rollback")  # Only the newer program shows the owners.
    assert sorted(read("s", "Account"), key=lambda row: row["id"]) == accounts(paid)
    return False


judge(main)

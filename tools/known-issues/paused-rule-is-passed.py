#!/usr/bin/env python3
# A deposit is written while its rule is paused, and then a statement at the same key. Passes if the
# statement shows the deposit. CONTROL=1 pauses both rules.

import time

from harness.cluster import CONTROL, Cluster, main


PROGRAM = """record Account(long id, long balance) {}
record Deposit(long id) {}
record Ask(long id) {}
record Statement(long id, long balance) {}
public void define(Rules r) {
  var ids = r.hashed(Long.class);
  var accounts = r.table(Account.class, ids, Account::id);
  var statements = r.bag(Statement.class, ids, Statement::id);
  r.rule("deposit", r.bag(Deposit.class, ids, Deposit::id)).with(accounts.existing(Deposit::id))
      .fire((it, account, out) -> account.set(new Account(it.id(), 100)));
  r.rule("state", r.bag(Ask.class, ids, Ask::id)).with(accounts.existing(Ask::id))
      .fire((it, row, out) -> out.emit(statements, new Statement(it.id(), row.get().balance())));
}"""


def test(folder: str) -> bool:
    with Cluster(folder, nodes=1) as c:
        assert c.deploy("s", PROGRAM, 1)[0] == 200
        c.write("s", "Account", [{"id": 1, "balance": 0}])
        rules = ["deposit", "state"] if CONTROL else ["deposit"]
        for rule in rules:
            c.must("POST", f"/v1/spaces/s/rules/{rule}/pause")
        c.write("s", "Deposit", [{"id": 1}])
        c.write("s", "Ask", [{"id": 1}])
        time.sleep(1)
        for rule in rules:
            c.must("POST", f"/v1/spaces/s/rules/{rule}/resume")
        assert c.finish("s")["finished"]
        (statement,) = c.read("s", "Statement")
        return statement["balance"] != 100


main(test)

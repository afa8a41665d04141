#!/usr/bin/env python3
# flake8: noqa: E731
# Repeats a keyed transfer after a backup, a drop and a restore. CONTROL=1 leaves out the drop and
# the restore.


from harness.commands import BIN, CONTROL, bb, call, judge, log, once, rows, up


def main():
    up(1)
    bb("deploy", "--space", "s", BIN + "/../examples/Bank.java")
    call("POST", "s/tuples/Account", [{"id": 1, "balance": 100}, {"id": 2, "balance": 0}])
    pay = lambda: once(
        "POST", "s/tuples/Transfer", [{"id": 7, "from": 1, "to": 2, "amount": 30}], key="t7"
    )
    assert pay()[0] == 200
    bb("backup", "--space", "s", "s.backup")
    if not CONTROL:
        bb("drop", "--space", "s")
        bb("restore", "s.backup")
    log("the repeat:", pay())
    assert call("POST", "s/await")["finished"]
    log(rows("s", "Account"))
    return rows("s", "Account", "&id=2")[0]["balance"] != 30


judge(main)

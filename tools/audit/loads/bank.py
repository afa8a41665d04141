"""Transfers between accounts, one of them hot, with scans, a watch and backups."""

import random

from loads.backups import Backups
from loads.space import SpaceLoad
from record import now

ACCOUNTS = 30
OPENING_BALANCE = 1000


class Bank(SpaceLoad):
    name = "bank"
    program = "audit/programs/Ledger.java"

    def prepare(self):
        super().prepare()
        accounts = [{"id": n, "balance": OPENING_BALANCE, "step": 0} for n in range(ACCOUNTS)]
        self.write("bank.open", "Account", accounts)
        self.receipts = self.watch("bank.watch", "Receipt")
        self.backups = Backups(self)

    def steps(self):
        return [(self.transfer, 0.1)] * 5 + [
            (lambda: self.scan("bank.scan", "Account", random.choice([7, 100])), 0.1),
            (self.query, 0.3),
            (self.receipts.poll, 0.05),
            (self.backups.take, 20),
        ]

    def transfer(self):
        transfers = [self.draw() for _ in range(random.choice([1, 1, 10]))]
        self.write("bank.transfer", "Transfer", transfers)
        last = transfers[-1]
        waiting = self.get("bank.read", f"Transfer?from={last['from']}&id={last['id']}")
        if not waiting["got"]["tuples"]:
            self.get("bank.output", f"Receipt?id={last['id']}", transfer=last["id"])

    def query(self):
        asked = self.caller.call(
            "query", "POST", f"{self.space}/queries/First", {"count": ACCOUNTS}
        )
        self.recorder.add("bank.query", begin=asked["begin"], end=now(), **asked["got"]["answer"])

    def draw(self):
        pair = random.sample(range(ACCOUNTS), 2)
        if 0 not in pair and random.random() < 0.4:
            pair[random.randrange(2)] = 0
        amount = random.randint(1, 600)
        return {"id": next(self.ids), "from": pair[0], "to": pair[1], "amount": amount}

    def finish(self):
        self.settle("bank.await")
        self.scan("bank.accounts", "Account")
        self.scan("bank.left", "Transfer")
        self.receipts.drain(len(self.scan("bank.receipts", "Receipt")["tuples"]))
        self.backups.restore_last({"copy.accounts": "Account", "copy.receipts": "Receipt"})

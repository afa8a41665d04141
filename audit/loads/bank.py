"""Transfers between accounts, one of them hot, with scans, a watch and backups."""

import random

import commands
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
        self.backups = []

    def steps(self):
        return [(self.transfer, 0.1)] * 5 + [
            (lambda: self.scan("bank.scan", "Account", random.choice([7, 100])), 0.1),
            (self.receipts.poll, 0.05),
            (self.back_up, 20),
        ]

    def transfer(self):
        transfers = [self.draw() for _ in range(random.choice([1, 1, 10]))]
        self.write("bank.transfer", "Transfer", transfers)
        last = transfers[-1]
        waiting = self.get("bank.read", f"Transfer?from={last['from']}&id={last['id']}")
        if not waiting["got"]["tuples"]:
            self.get("bank.output", f"Receipt?id={last['id']}", transfer=last["id"])

    def draw(self):
        pair = random.sample(range(ACCOUNTS), 2)
        if 0 not in pair and random.random() < 0.4:
            pair[random.randrange(2)] = 0
        amount = random.randint(1, 600)
        return {"id": next(self.ids), "from": pair[0], "to": pair[1], "amount": amount}

    def back_up(self):
        begin, file = now(), self.options.record / f"bank-{len(self.backups)}.backup"
        where = "--cluster", self.options.cluster, "--space", "audit-bank"
        done = commands.attempt("blackboard", "backup", *where, file)
        self.recorder.add("backup", exit=done.returncode, file=file.exists(), said=done.stderr)
        if done.returncode == 0:
            self.backups.append((begin, file))

    def finish(self):
        self.settle("bank.await")
        self.scan("bank.accounts", "Account")
        self.scan("bank.left", "Transfer")
        self.receipts.drain(len(self.scan("bank.receipts", "Receipt")["tuples"]))
        if self.backups:
            self.restore(*self.backups[-1])

    def restore(self, begin, file):
        copy = "/v1/spaces/audit-copy"
        self.drop(copy)
        where = "--cluster", self.options.cluster, "--space", "audit-copy"
        commands.output("blackboard", "restore", *where, "--partitions", 3, file)
        self.settle("copy.await", copy)
        self.scan("copy.accounts", "Account", space=copy)
        self.scan("copy.receipts", "Receipt", space=copy)
        self.recorder.add("copy.taken", begin=begin)

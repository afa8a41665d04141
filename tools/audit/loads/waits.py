"""Tasks that wait, or are parked, through the faults until a later write lets them fire."""

import random

from loads.space import SpaceLoad

SHELVES = 8
LARGEST = 2**63 - 1


class Shop(SpaceLoad):
    name = "shop"
    program = "audit/programs/Shop.java"

    def steps(self):
        return [(self.finish, 0.7)]

    def finish(self):
        """Each round uses some shelves of the rounds before, and one that is new."""
        number, written = next(self.ids), {}
        shelves = range(number, number + SHELVES)
        written["Order"] = [
            {"id": 10 * number + n, "shelf": random.choice(shelves), "count": random.randint(1, 9)}
            for n in range(6)
        ]
        written["Delivery"] = [
            {"shelf": shelf, "count": random.randint(1, 9)} for shelf in shelves[::2]
        ]
        written["Licence"] = [{"shelf": shelves[SHELVES // 2]}]
        written["Claim"] = [{"id": 10 * number + n, "name": number} for n in range(6)]
        for kind in random.sample(list(written), len(written)):
            self.write("shop.write", kind, written[kind])
        self.settle("shop.await")
        queries = {
            "Shelf": f"id={shelves[0]}",
            "Order": f"shelf={shelves[0]}",
            "Sale": f"shelf={shelves[0]}",
            "Name": f"name={number}",
            "Loser": f"name={number}",
        }
        read = {k: self.get("shop.read", f"{k}?{q}")["got"]["tuples"] for k, q in queries.items()}
        self.recorder.add("shop.round", shelf=shelves[0], written=written, read=read)


class Tellers(SpaceLoad):
    """In the README's bank, a transfer's payee is missing, or is so rich that the task throws."""

    name = "tellers"
    program = "examples/Bank.java"

    def steps(self):
        self.held = []
        return [(self.hold, 0.3)]

    def hold(self):
        number = next(self.ids)
        cure = ("open", "retry", "discard")[number % 3]
        self.set_balance(2 * number, 100)
        if cure != "open":
            self.set_balance(2 * number + 1, LARGEST)
        transfer = {"id": number, "from": 2 * number, "to": 2 * number + 1, "amount": 30}
        self.write("teller.write", "Transfer", [transfer])
        self.settle("teller.await")
        self.held.append((number, cure))
        if len(self.held) > 12:
            self.release(*self.held.pop(0))

    def release(self, number, cure):
        before = self.state(number)
        self.set_balance(2 * number + 1, 5)
        for task in self.parked(number):
            path = f"{self.space}/parked/{task}/{cure}"
            self.caller.call("teller.cure", "POST", path, answers=(200, 404))
        self.settle("teller.await")
        after = self.state(number)
        self.caller.keyed("teller.remove", "DELETE", f"{self.space}/tuples/Account?id={2 * number}")
        left = self.get("teller.read", f"Account/count?id={2 * number}")["got"]["count"]
        self.recorder.add("teller", id=number, cure=cure, before=before, after=after, left=left)

    def set_balance(self, account, balance):
        self.write("teller.write", "Account", [{"id": account, "balance": balance}])

    def parked(self, number):
        tasks = self.caller.call("teller.parked", "GET", f"{self.space}/parked")["got"]["tasks"]
        return [task["id"] for task in tasks if task["trigger"]["id"] == number]

    def state(self, number):
        def read(query, field):
            return [item[field] for item in self.get("teller.read", query)["got"]["tuples"]]

        return {
            "payer": read(f"Account?id={2 * number}", "balance"),
            "payee": read(f"Account?id={2 * number + 1}", "balance"),
            "paid": read(f"Receipt?id={number}", "paid"),
            "parked": len(self.parked(number)),
        }

    def finish(self):
        while self.held:
            self.release(*self.held.pop())

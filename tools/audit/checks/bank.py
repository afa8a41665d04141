"""Replays the bank's receipts one at a time, and holds everything that clients saw against that."""

from collections import defaultdict
from graphlib import CycleError, TopologicalSorter

from checks.verdict import Highest, Verdict, ids, received, scanned, sent


class History:
    """The serial order that some receipts claim, if there is one."""

    def __init__(self, record, receipts, verdict):
        self.transfers = {item["id"]: item for item in sent(record["bank.transfer"])}
        self.balances = {item["id"]: [item["balance"]] for item in sent(record["bank.open"])}
        self.receipts = {item["id"]: item for item in receipts if item["id"] in self.transfers}
        self.at = {}
        for number in self.receipts:
            for place in self.places(number):
                other = self.at.setdefault(place, number)
                verdict.require(other == number, f"transfers {other} and {number} share {place}")
        before = {number: self.predecessors(number) for number in self.receipts}
        try:
            for number in TopologicalSorter(before).static_order():
                self.replay(number, verdict)
        except CycleError as cycle:
            verdict.require(False, f"these transfers each precede the next: {cycle.args[1]}")

    def places(self, number):
        """The account and step that a transfer used, for its payer and for its payee."""
        transfer, receipt = self.transfers[number], self.receipts[number]
        return (transfer["from"], receipt["fromStep"]), (transfer["to"], receipt["toStep"])

    def predecessors(self, number):
        earlier = [(account, step - 1) for account, step in self.places(number)]
        return [self.at[place] for place in earlier if place in self.at]

    def replay(self, number, verdict):
        for account, step in self.places(number):
            made = len(self.balances[account]) - 1
            verdict.require(
                step == made, f"transfer {number}: step {step} of {account}, not {made}"
            )
        transfer = self.transfers[number]
        payer, payee = self.balances[transfer["from"]], self.balances[transfer["to"]]
        paid = payer[-1] >= transfer["amount"]
        verdict.require(paid == self.receipts[number]["paid"], f"transfer {number}: wrong outcome")
        payer.append(payer[-1] - paid * transfer["amount"])
        payee.append(payee[-1] + paid * transfer["amount"])

    def ends_in(self, accounts, verdict):
        expected = [(number, past[-1], len(past) - 1) for number, past in self.balances.items()]
        verdict.same(expected, [(a["id"], a["balance"], a["step"]) for a in accounts], "accounts")


def check(record):
    receipts = scanned(record["bank.receipts"])
    serial = Verdict("serial", "the final state equals a serial order of the committed tasks")
    history = History(record, receipts, serial)
    history.ends_in(scanned(record["bank.accounts"]), serial)
    serial.saw("transfers replayed", len(receipts))
    serial.saw("of them unpaid", sum(not receipt["paid"] for receipt in receipts))

    once = Verdict("task-once", "each trigger is consumed once, and its outputs appear once")
    once.same(history.transfers.keys(), ids(receipts), "receipts")
    once.same([], ids(scanned(record["bank.left"])), "unconsumed transfers")
    once.saw("transfers", len(history.transfers))
    checks = snapshots, mirrors, queries, outputs, upgrades, backups
    return [once, serial] + [each(record, history) for each in checks]


def snapshots(record, history):
    verdict = Verdict("snapshot", "a scan's pages show one fresh state, with no task half done")
    return whole_states(verdict, record["bank.scan"], record, history)


def mirrors(record, history):
    verdict = Verdict("mirror", "a mirror's view shows one state, and a fresh one is fresh")
    return whole_states(verdict, record["bank.mirror"], record, history)


def queries(record, history):
    verdict = Verdict("query", "a query reads one fresh state")
    return whole_states(verdict, record["bank.query"], record, history)


def whole_states(verdict, scans, record, history):
    known = defaultdict(list)
    for event in record["bank.output"] + record["bank.watch"]:
        for number in ids(received([event])):
            for account, step in history.places(number) if number in history.receipts else []:
                known[account].append((event["end"], step + 1))
    for scan in record["bank.scan"] + record["bank.mirror"] + record["bank.query"]:
        for account in scan["tuples"]:
            known[account["id"]].append((scan["end"], account["step"]))
    known = {account: Highest(steps) for account, steps in known.items()}
    needs = prerequisites(history)
    states = set()
    for scan in scans:
        verdict.same(history.balances.keys(), ids(scan["tuples"]), "scanned accounts")
        steps = {account["id"]: account["step"] for account in scan["tuples"]}
        states.add(sum(steps.values()))
        for account in scan["tuples"]:
            number, step, where = account["id"], account["step"], f"scan at {scan['begin']:.3f}"
            real = history.balances.get(number, [])[step : step + 1]
            verdict.require(real == [account["balance"]], f"{where}: {account} never was")
            least = known[number].before(scan["begin"])
            verdict.require(step >= least, f"{where}: {account}, but step {least} had been seen")
            for other, least in needs.get((number, step), {}).items():
                whole = steps.get(other, 0) >= least
                verdict.require(whole, f"{where}: half a transfer between {number} and {other}")
    verdict.saw("scans", len(scans))
    verdict.saw("different states", len(states))
    return verdict


def prerequisites(history):
    """For an account at a step, the least step of each account that it has traded with."""
    needs, latest = {}, defaultdict(dict)
    for (account, step), number in sorted(history.at.items()):
        latest[account] = latest[account] | {a: s + 1 for a, s in history.places(number)}
        needs[account, step + 1] = latest[account]
    return needs


def outputs(record, history):
    verdict = Verdict("read-output", "a read sees an acknowledged tuple or its consumer's output")
    for read in record["bank.output"]:
        verdict.same([read["transfer"]], ids(received([read])), "receipts of a vanished transfer")
    for seen in received(record["bank.output"]) + received(record["bank.watch"]):
        final = history.receipts.get(seen["id"], {})
        verdict.require(seen.items() <= final.items(), f"{seen} was seen, but it ended as {final}")
    verdict.saw("reads of a transfer just written", len(record["bank.read"]))
    verdict.saw("followed to the receipt", len(record["bank.output"]))
    return verdict


def upgrades(record, history):
    verdict = Verdict("upgrade", "an upgrade switches every partition at one point")
    # A deploy that got no reply may have arrived after a later one.
    late = {event["edition"] for event in record["bank.upgrade"] if len(event["tries"]) > 1}
    for number, receipt in history.receipts.items():
        edition = receipt["edition"]
        added = 0 if edition == 1 else edition
        verdict.require(receipt.get("added") == added, f"the added field is wrong in {receipt}")
        for earlier in history.predecessors(number):
            ordered = history.receipts[earlier]["edition"] <= edition or edition in late
            verdict.require(ordered, f"transfer {number} ran older code than {earlier} before it")
    editions = {receipt["edition"] for receipt in history.receipts.values()}
    verdict.saw("upgrades", len(record["bank.upgrade"]) + len(record["relay.upgrade"]))
    verdict.saw("later editions that ran transfers", len(editions - {1}))
    verdict.saw("rules paused and resumed", len(record["pause"]))
    return verdict


def backups(record, _):
    verdict = Verdict("backup", "a backup of a live space restores to one whole state")
    for backup in record["backup"]:
        verdict.require(backup["file"] == (backup["exit"] == 0), f"file and exit differ: {backup}")
    receipts = scanned(record["copy.receipts"])
    for taken in record["bank.restored"]:
        copy = History(record, receipts, verdict)
        copy.ends_in(scanned(record["copy.accounts"]), verdict)
        saved = sent(e for e in record["bank.transfer"] if e["end"] < taken["begin"])
        verdict.same(set(ids(saved)) | copy.receipts.keys(), ids(receipts), "restored receipts")
    verdict.saw("transfers in the restored copy", len(receipts))
    return verdict

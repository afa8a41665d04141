"""Java clients of both releases on one bank, and the check of their books."""

import json
import subprocess
import time
from collections import Counter
from pathlib import Path
from typing import Any
from urllib.request import ProxyHandler, Request, build_opener

from release import HOME, Broken, Release, require

ACCOUNTS, BALANCE = 50, 1_000_000_000  # As in Teller.java.


class Bank:
    def __init__(self, cluster: Path, http: str, deployer: Release) -> None:
        self.cluster, self.url = cluster, f"{http}/v1/spaces/bank"
        self.tellers: dict[Release, subprocess.Popen[bytes]] = {}
        self.deploy(deployer, "--partitions", 6)
        self.call("/tuples/Account", [{"id": n, "balance": BALANCE} for n in range(ACCOUNTS)])
        self.start_millis = int(time.time() * 1000)

    def deploy(self, release: Release, *options: object) -> None:
        where = "--cluster", self.cluster, "--space", "bank"
        release.run("blackboard", "deploy", *where, *options, HOME / "examples/Bank.java")

    def call(self, path: str, body: object = None) -> Any:
        data = None if body is None else json.dumps(body).encode()
        with build_opener(ProxyHandler({})).open(Request(self.url + path, data), timeout=90) as got:
            return json.load(got)

    def record(self, release: Release, kind: str) -> Path:
        return self.cluster.parent / f"teller-{release.name}.{kind}"

    def start_teller(self, release: Release) -> None:
        """Returns once it has made a transfer."""
        line = release.java(
            Path(__file__).with_name("Teller.java"), self.cluster, self.start_millis
        )
        record = self.record(release, "out")
        with open(record, "ab") as out, open(self.record(release, "log"), "ab") as log:
            before = out.tell()
            self.tellers[release] = subprocess.Popen(
                line, stdin=subprocess.PIPE, stdout=out, stderr=log
            )
        while record.stat().st_size == before:
            self.check_tellers()
            time.sleep(0.1)

    def stop_teller(self, release: Release) -> None:
        teller = self.tellers.pop(release)
        teller.communicate(timeout=120)
        if teller.returncode != 0:
            raise self.failure(release)

    def check_tellers(self) -> None:
        for release, teller in self.tellers.items():
            if teller.poll() is not None:
                raise self.failure(release)

    def failure(self, release: Release) -> Broken:
        return Broken(
            f"the {release.name} teller failed: {self.record(release, 'log').read_text()}"
        )

    def close(self) -> None:
        for teller in self.tellers.values():
            teller.kill()
            teller.wait()

    def audit(self) -> str:
        """Each transfer was made once, though sent twice, and its receipt was handed out once."""
        require(self.call("/await?wait_ms=60000", {})["finished"], "the bank does not finish")
        transfers: dict[int, list[int]] = {}
        receipts, sends, slowest = Counter(self.ids_of_receipts()), 0, 0
        for record in self.cluster.parent.glob("teller-*.out"):
            for kind, *words in map(str.split, record.read_text().splitlines()):
                number, *figures = map(int, words)
                if kind == "receipt":
                    receipts[number] += 1
                else:
                    transfers[number], sends = figures[:3], sends + 1
                    slowest = max(slowest, figures[3])
        wrong = (receipts - Counter(transfers.keys())) + (Counter(transfers.keys()) - receipts)
        require(not wrong, f"these transfers have no receipt, or several: {list(wrong)[:10]}")
        require(sends > len(transfers), "no transfer was sent by both releases")
        expected = dict.fromkeys(range(ACCOUNTS), BALANCE)
        for payer, payee, amount in transfers.values():
            expected[payer] -= amount
            expected[payee] += amount
        found = {row["id"]: row["balance"] for row in self.call("/tuples/Account")["tuples"]}
        require(found == expected, f"the balances are {found}, not {expected}")
        return f"{len(transfers)} transfers in {sends} sends, all exact; slowest write {slowest} ms"

    def ids_of_receipts(self) -> list[int]:
        ids: list[int] = []
        while taken := self.call("/tuples/Receipt/take?max_tuples=1000", {})["tuples"]:
            ids += [receipt["id"] for receipt in taken]
        return ids

#!/usr/bin/env python3
# Some partitions, but not partition 0, lose their majority at the end of a deploy's hold. Passes if
# the others take writes. CONTROL=1 kills the same nodes just after the deploy.

import threading
import time

from harness.cluster import CONTROL, Cluster, main
from harness.outage import each, victims


PROGRAM = """record Item(long id, long count) {}
static long warmUp() {
  long x = 1;
  for (int i = 0; i < 300_000_000; i++) x = x * 31 + (x >>> 7) + i;
  return x;
}
static final long TABLE = warmUp(); // The program takes a moment to load.
public void define(Rules r) { r.table(Item.class, r.ranged(12_000), %s); }"""


def test(folder: str) -> bool:
    with Cluster(folder, nodes=5, heap="300m") as c:
        assert (
            c.deploy_cli("s", PROGRAM % "Item::id", "--partitions", "12", "--replicas", "3")[0] == 0
        )
        c.write("s", "Item", [{"id": 1000 * p, "count": 1} for p in range(12)])
        doomed, node, lost = victims(c, lambda lost: lost and 0 not in lost)
        # A rewritten key function holds the space (revision 2), and then saves the program (3).
        said, rekeyed = [], PROGRAM % "it -> Math.abs(it.id())"
        deploying = threading.Thread(target=lambda: said.append(c.deploy_cli("s", rekeyed)))
        deploying.start()
        while deploying.is_alive() and (
            CONTROL or c.must("GET", "/v1/spaces/s", node=node)["revision"] < 3
        ):
            time.sleep(0.002)
        for i in doomed:
            c.signal(i, "SIGKILL")
        deploying.join()
        print("lost:", lost, "deploy:", said)
        assert CONTROL or said[0][0], "the switch came before the nodes died"
        time.sleep(30)

        def write(p: int) -> tuple:
            return c.call("POST", "/v1/spaces/s/tuples/Item", [{"id": 1000 * p, "count": 2}], node)

        replies = each(write, (p for p in range(12) if p not in lost))
        print(replies)
        assert c.read("s", "Item", "at_key=0", node)
        return any(status != 200 for status, _ in replies)


main(test)

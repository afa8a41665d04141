#!/usr/bin/env python3
# One rule only reads a constant EnumMap in a loop. Another, which never fires, prunes a row that
# has a constant default.
# Passes if the first takes at most four times the processor time that it does alone.
# CONTROL=1 makes the constant a TreeMap.

from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = """record Job(long id) {} record Tidy(long id) {}
record Cart(long id, List<Long> items) {}
enum Kind { A, B, C }
static final Map<Kind, Long> RATES = new %s<>(Map.of(Kind.A, 1L, Kind.B, 2L, Kind.C, 3L));
static final Cart EMPTY = new Cart(0, new ArrayList<>());
public void define(Rules rules) {
  var ids = rules.hashed(Long.class);
  var carts = rules.table(Cart.class, ids, Cart::id);
  rules.rule("price", rules.bag(Job.class, ids, Job::id)).fire((job, out) -> {
    long sum = 0;
    for (int i = 0; i < 100; i++) for (var rate : RATES.entrySet()) sum += rate.getValue();
    if (sum != 600) throw new IllegalStateException();
  });
  rules.rule("tidy", rules.bag(Tidy.class, ids, Tidy::id)).with(carts.slot(Tidy::id))
      .fire((it, row, out) -> { %s });
}"""


def cpu(c: Cluster) -> float:
    with open(f"/proc/{c.procs[0].pid}/stat") as file:
        return sum(map(int, file.read().split()[13:15])) / 100


def test(folder: str) -> bool:
    with Cluster(folder, nodes=1) as c:
        took = []
        for space, body in ("a", ""), ("b", "row.orElse(EMPTY).items().removeIf(n -> n == 0);"):
            status, reply = c.deploy(
                space, PROGRAM % ("TreeMap" if CONTROL else "EnumMap", body), 1
            )
            if status != 200:
                raise Harness(f"no deploy: {reply}")
            before = cpu(c)
            c.write(space, "Job", [dict(id=1)] * 10_000)
            c.finish(space, 50_000)
            took.append(cpu(c) - before)
        print("processor seconds: %.1f alone, %.1f beside the other rule" % tuple(took))
        return took[1] > 4 * took[0]


main(test)

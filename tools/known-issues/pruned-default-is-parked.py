#!/usr/bin/env python3
# A rule prunes a row's map with entrySet().removeIf. The row is missing, and the constant that
# stands in for it has nothing to prune, so nothing changes. Passes if the task fires.
# CONTROL=1 prunes through values().

from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = """record Job(long id) {} record Done(long id) {}
record Stock(long id, Map<String, Long> counts) {}
static final Stock START = new Stock(0, new TreeMap<>(Map.of("gold", 100L)));
public void define(Rules rules) {
  var ids = rules.hashed(Long.class);
  var done = rules.bag(Done.class, ids, Done::id);
  var stocks = rules.table(Stock.class, ids, Stock::id);
  rules.rule("prune", rules.bag(Job.class, ids, Job::id)).with(stocks.slot(Job::id))
      .fire((job, row, out) -> {
    Stock stock = row.orElse(START);
    stock.counts().%s;
    row.set(new Stock(job.id(), stock.counts()));
    out.emit(done, new Done(job.id()));
  });
}""" % (
    "values().removeIf(n -> n == 0)" if CONTROL else "entrySet().removeIf(it -> it.getValue() == 0)"
)


def test(folder: str) -> bool:
    with Cluster(folder, nodes=1) as c:
        status, reply = c.deploy("s", PROGRAM, 1)
        if status != 200:
            raise Harness(f"no deploy: {reply}")
        c.write("s", "Job", [dict(id=1)])
        c.finish("s")
        print(str(c.must("GET", "/v1/spaces/s/parked"))[:400])
        return not c.read("s", "Done")


main(test)

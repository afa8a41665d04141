#!/usr/bin/env python3
# In runs, a write that leaves out an added field waits behind a rule that raises that field. Passes
# if the write is refused, or is read afterwards. CONTROL=1 gives the field.

from harness.cluster import CONTROL, Cluster, main


PROGRAM = """record Raise(long id) {}
record Limit(long id, long high%s) {%s}
public void define(Rules r) {
  r.inRuns();
  var ids = r.hashed(Long.class);
  var limits = r.table(Limit.class, ids, Limit::id);
  r.rule("raise", r.bag(Raise.class, ids, Raise::id)).with(limits.slot())
      .fire((it, limit, out) -> limit.set(new Limit(it.id(), 20%s)));
}"""
CHECK = 'Limit { if (low > high) throw new IllegalArgumentException("high is too low"); }'
S = "/v1/spaces/s/"


def test(folder: str) -> bool:
    with Cluster(folder, nodes=1) as c:
        assert c.deploy("s", PROGRAM % ("", "", ""), 1)[0] == 200
        assert c.deploy("s", PROGRAM % (", long low", CHECK, ", 10"))[0] == 200
        c.write("s", "Limit", [{"id": 1, "high": 9, "low": 1}])
        c.finish("s")
        c.must("POST", S + "rules/raise/pause")
        c.write("s", "Raise", [{"id": 1}])
        assert not c.finish("s", 500)["finished"]
        row = {"id": 1, "high": 5} | ({"low": 1} if CONTROL else {})
        status = c.call("POST", S + "tuples/Limit", [row])[0]
        c.must("POST", S + "rules/raise/resume")
        assert c.finish("s")["finished"]
        (found,) = c.read("s", "Limit")
        print(status, found)
        return status == 200 and found["high"] != 5


main(test)

#!/usr/bin/env python3
# Three tasks get the same input, and each lets the JDK change a constant for it. They must agree,
# or be parked, or the deploy be refused. CONTROL=1 makes each object inside the task.

from harness.cluster import CONTROL, Cluster, Harness, main

LIST = "List<Integer> list = new ArrayList<>();"
CASES = [
    (
        [LIST, "Collector<Integer, ?, List<Integer>> into = Collectors.toCollection(() -> list);"],
        "return Stream.of(1).collect(into);",
    ),
    (
        [LIST],
        "((BiConsumer) Collectors.toList().accumulator()).accept(list, 1); return list;",
    ),
    (
        ["LongSummaryStatistics seen = new LongSummaryStatistics();"],
        "seen.andThen((long _) -> {}).accept(1L); return seen.getCount();",
    ),
    (
        ["Iterator<Integer> steps = List.of(1, 2).iterator();"],
        "Iterable<Integer> all = () -> steps; var got = new ArrayList<>(); all.forEach(got::add);"
        " return got;",
    ),
]
PROGRAM = """import blackboard.api.*; import java.util.*; import java.util.function.*;
import java.util.stream.*;
public class P implements Program {
  record Job(long id) {} record Done(long id, String result) {}
  %s
  static Object work() { %s }
  public void define(Rules r) {
    var ids = r.hashed(Long.class); var done = r.bag(Done.class, ids, Done::id);
    r.rule("work", r.bag(Job.class, ids, Job::id))
        .fire((job, out) -> out.emit(done, new Done(job.id(), work().toString())));
  }
}"""


def tasks_differ(cluster: Cluster, space: str, objects: list[str], body: str) -> bool:
    constants = "".join("static final " + it for it in objects)
    source = PROGRAM % (("", "".join(objects) + body) if CONTROL else (constants, body))
    status, reply = cluster.call("PUT", f"/v1/spaces/{space}?source=P.java&partitions=1", source)
    if status != 200 and "outlives the task" not in str(reply):
        raise Harness(reply)
    if status != 200:
        return False
    cluster.write(space, "Job", [{"id": 1}] * 3)
    cluster.finish(space)
    results = [it["result"] for it in cluster.read(space, "Done")]
    print(body, results)
    return len(set(results)) > 1


def test(folder: str) -> bool:
    with Cluster(folder, nodes=1) as cluster:
        return any([tasks_differ(cluster, f"s{i}", *case) for i, case in enumerate(CASES)])


main(test)

#!/usr/bin/env python3
# A task's parts take over 8 s of CPU together. Passes if it is parked. CONTROL=1 gives the node one
# core, so that no thread helps.

import os
from pathlib import Path

from harness.cluster import CONTROL, Cluster, main


PROGRAM = """record Job(long id, long[] steps) {}
record Sum(long id, long value) {}
static long spin(long steps) {
  long x = 1;
  for (long i = 0; i < steps; i++) x = x * 31 + (x >>> 7) + i;
  return x;
}
public void define(Rules r) {
  var ids = r.hashed(Long.class);
  var sums = r.bag(Sum.class, ids, Sum::id);
  r.rule("sum", r.bag(Job.class, ids, Job::id)).fire((job, out) -> {
    var parts = new ArrayList<Part>();
    long[][] results = new long[job.steps().length][1];
    for (int i = 0; i < results.length; i++) {
      long steps = job.steps()[i];
      long[] result = results[i];
      parts.add(() -> result[0] = spin(steps));
    }
    out.inParts(parts);
    out.emit(sums, new Sum(job.id(), results[0][0] ^ results[results.length - 1][0]));
  });
}"""


def test(folder: str) -> bool:
    with Cluster(folder, nodes=1, heap="1500m", cores=1 if CONTROL else 3) as c:
        assert c.deploy("s", PROGRAM, 1)[0] == 200

        def cpu() -> float:
            fields = Path(f"/proc/{c.procs[0].pid}/stat").read_text().rsplit(")", 1)[1].split()
            return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

        def run(job: int, *steps: float) -> tuple[float, bool]:
            before = cpu()
            c.write("s", "Job", [{"id": job, "steps": list(map(int, steps))}])
            c.until("the task", lambda: c.call("POST", "/v1/spaces/s/await")[1].get("finished"))
            return cpu() - before, bool(c.read("s", "Sum", f"id={job}"))

        run(0, 5e8)
        per_second = 1e9 / min(run(job, 1e9)[0] for job in range(10, 14))
        used, fired = run(2, 0.5 * per_second, 4.2 * per_second, 4.2 * per_second)
        print(f"{used:.1f} s of CPU;", "committed" if fired else "parked")
        assert not fired or used > 6.5, "the task was too short to tell"
        return fired


main(test)

#!/usr/bin/env python3
# A rule works for under a second on its own copy of a constant int[][]. Passes unless its task is
# parked. CONTROL=1 makes the constant a short[][], so that no int[] is guarded.

from harness.cluster import CONTROL, Cluster, main


PROGRAM = """static final int N = 1000;
static final CELL[][] COST = new CELL[N][N];
static {
  for (int i = 0; i < N * N; i++) COST[i / N][i % N] = (CELL) (100 + i * 7919L % 10000);
}
record Ask(long id, int rounds) {}
record Answer(long id, long sum) {}
static long shortestPaths(int rounds) {
  int[][] copy = new int[N][N];
  for (int i = 0; i < N; i++) for (int j = 0; j < N; j++) copy[i][j] = COST[i][j];
  for (int k = 0; k < rounds; k++) for (int[] row : copy) relax(row, copy[k % N], row[k % N]);
  return Arrays.stream(copy[0]).sum();
}
static void relax(int[] row, int[] via, int first) {
  for (int j = 0; j < N; j++) row[j] = Math.min(row[j], first + via[j]);
}
public void define(Rules r) {
  var ids = r.hashed(Long.class);
  var answers = r.bag(Answer.class, ids, Answer::id);
  r.rule("paths", r.bag(Ask.class, ids, Ask::id))
      .fire((ask, out) -> out.emit(answers, new Answer(ask.id(), shortestPaths(ask.rounds()))));
}"""


def test(folder: str) -> bool:
    with Cluster(folder, nodes=1, heap="600m") as c:
        assert c.deploy("s", PROGRAM.replace("CELL", "short" if CONTROL else "int"), 1)[0] == 200
        for rounds in 20, 21, 22, 2000:
            c.write("s", "Ask", [{"id": rounds, "rounds": rounds}])
            c.until("the task", lambda: c.call("POST", "/v1/spaces/s/await")[1].get("finished"))
        parked = c.must("GET", "/v1/spaces/s/parked")["tasks"]
        print(parked)
        return bool(parked)


main(test)

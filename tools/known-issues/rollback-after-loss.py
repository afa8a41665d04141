#!/usr/bin/env python3
# flake8: noqa: E401,E402,E501,E731,E741
# Of four nodes, one voter of the control group is down during two deploys (A -> B -> C), which node 4 sees. The other two voters are
# then lost, and the loss is accepted. The space rightly runs C. Then: (1) `rollback` must not run A in place of B without a word;
# (2) after a new deploy D, `rollback` must bring back C. CONTROL=1: that voter is up during the deploys.
import time
from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = """record Ask(long id) {} record Answer(long id, String by) {}
public void define(Rules r) { var ids = r.hashed(Long.class); var answers = r.bag(Answer.class, ids, Answer::id);
  r.rule("answer", r.bag(Ask.class, ids, Ask::id)).fire((a, o) -> o.emit(answers, new Answer(a.id(), "%s"))); }"""


def test(folder):
    with Cluster(folder, nodes=3) as c:
        c.n = 4  # It joins last, so the control group is on the first three.
        c.start(3)
        c.up(3)
        c.healthy()
        spare, behind, lost = 3, 2, [0, 1]

        c.seeds += ",127.0.0.1:%d" % (c.port + 6)

        def cli(*args):
            r = c.cli(*args, timeout=60)
            print(*args, "->", r, flush=True)
            return r

        def deploy(space, name):
            r = c.deploy_cli(space, PROGRAM % name, "--partitions", "4")
            if r[0]:
                raise Harness(r)

        def running(space, ids=iter(range(100))):
            i = next(ids)
            c.write(space, "Ask", [{"id": i}], node=spare)
            c.finish(space, node=spare)
            return c.read(space, "Answer", "id=%d" % i, node=spare)[0]["by"]

        for space in "st":
            deploy(space, "A")
        time.sleep(3)
        if not CONTROL:
            c.kill(behind)
        for space, name in ("sB", "sC", "tC"):
            deploy(space, name)
        time.sleep(1)
        for i in lost:
            c.kill(i)
        if not CONTROL:
            c.start(behind)
            c.up(behind)
        time.sleep(2)
        if cli("cluster", "remove", *[str(i + 1) for i in lost], "--accept-data-loss")[0]:
            raise Harness("remove failed")
        if running("s") != "C" or running("t") != "C":
            raise Harness("the deploys were lost")
        code, _ = cli("rollback", "--space", "s")
        first = running("s")
        deploy("t", "D")
        cli("rollback", "--space", "t")
        second = running("t")
        print("A, B, C, loss, rollback runs", first, "; A, C, loss, D, rollback runs", second)
        return (code == 0 and first != "B") or second != "C"


main(test)

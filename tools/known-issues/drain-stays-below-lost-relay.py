#!/usr/bin/env python3
# Partition 1 of 48 loses its majority in the drain of a pause. Passes if local tasks then fire at
# all sound partitions. CONTROL=1 gives the space 33 partitions, which all hear from partition 0
# itself.

import threading
import time

from harness.cluster import CONTROL, Cluster, main
from harness.outage import each, victims


COUNT = 33 if CONTROL else 48
PROGRAM = """record Slow(long key, long x) {}
record Ping(long key, long n) {}
record Pong(long key, long n) {}
record Idle(long key) {}
public void define(Rules r) {
  var keys = r.ranged(%d);
  var slow = r.bag(Slow.class, keys, Slow::key); // Long tasks make a drain last.
  r.rule("slow", slow).fire((it, out) -> {
    long x = it.x();
    for (int i = 0; i < 700_000_000; i++) x = x * 31 + (x >>> 7) + i;
    out.emit(slow, new Slow(it.key(), x));
  });
  var pongs = r.table(Pong.class, keys, Pong::key);
  r.rule("ping", r.bag(Ping.class, keys, Ping::key)).with(pongs.slot())
      .fire((it, pong, out) -> pong.set(new Pong(it.key(), it.n())));
  r.rule("idle", r.bag(Idle.class, keys, Idle::key)).fire((it, out) -> {});
}"""
S = "/v1/spaces/s/"


def test(folder: str) -> bool:
    with Cluster(folder, nodes=5, heap="300m") as c:
        assert (
            c.deploy_cli("s", PROGRAM % COUNT, "--partitions", str(COUNT), "--replicas", "3")[0]
            == 0
        )
        doomed, node, lost = victims(c, lambda lost: 1 in lost and 0 not in lost)
        sound = [p for p in range(COUNT) if p not in lost]
        leaders = [it["leader"] for it in c.must("GET", "/v1/cluster")["spaces"][0]["partitions"]]
        probe = sound[-1]

        def fires(key: int, seconds: float) -> bool:
            ping, deadline = [{"key": key, "n": time.time_ns()}], time.time() + seconds
            c.must("POST", S + "tuples/Ping", ping, node)
            while (
                not (done := c.read("s", "Pong", f"key={key}", node) == ping)
                and time.time() < deadline
            ):
                time.sleep(0.02 if seconds < 1 else 0.5)
            return done

        def is_paused() -> bool:
            return "pause" in str(
                c.call("GET", f"{S}tuples/Ping/explain?key={probe}&max_tuples=1", node=node)
            )

        def meets_drain(verb: str) -> bool:
            revising = threading.Thread(
                target=c.call, args=("POST", S + "rules/idle/" + verb, None, node), daemon=True
            )
            revising.start()
            while revising.is_alive():
                if not fires(probe, 0.1) and is_paused():
                    return True
            return False

        assert all(each(lambda p: fires(p, 20), sound))
        apart = next(p for p in lost if leaders[p] not in (leaders[probe], leaders[0]))
        c.write("s", "Slow", [{"key": apart, "x": 1}], node)
        assert any(map(meets_drain, ["pause", "resume"] * 4)), "no drain was long enough"
        for i in doomed:
            c.signal(i, "SIGKILL")
        assert is_paused(), "the drain ended before the nodes died"
        time.sleep(10)
        stuck = [p for p, fired in zip(sound, each(lambda p: fires(p, 45), sound)) if not fired]
        print("lost:", lost, "sound, but stuck:", stuck)
        return bool(stuck)


main(test)

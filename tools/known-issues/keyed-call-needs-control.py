#!/usr/bin/env python3
# flake8: noqa: E401,E402,E501,E731,E741
# A Java client is idle during a deploy that holds the space (it changes the key of another type). Then three of five nodes die,
# and the control group with them. Keyed writes whose partitions all have their majority must still be saved.
# CONTROL=1: the client makes one keyed call between the deploy and the outage. DOWN names the nodes that die.
import os, threading, time
from harness.cluster import CONTROL, Cluster, Harness, main


def body(new):
    return """public record Pay(String account, long id) {} public record Work(long id) {}
public void define(Rules r) { r.bag(Pay.class, r.hashed(String.class), %s); r.bag(Work.class, r.hashed(Long.class), Work::id); }""" % (
        'p -> p.account().replace("-", "")' if new else "p -> p.account()"
    )


JAVA = (
    """import blackboard.client.*; import java.util.*; import java.time.*; import java.nio.file.*; import java.util.concurrent.*;
public class Main { record Work(long id) {}
 static void meet(String n) throws Exception { Files.writeString(Path.of("ready" + n), ""); while (!Files.exists(Path.of("go" + n))) Thread.sleep(50); }
 public static void main(String[] a) throws Exception { var s = Blackboard.connect(a[0]).space("s").within(Duration.ofSeconds(12));
  for (int i = 0; i < 50; i++) s.once("a" + i).write(new Work(i));
  meet("0"); if (%s) for (int i = 0; i < 2; i++) s.once("z" + i).write(new Work(0)); meet("1");
  var all = new ArrayList<CompletableFuture<String>>();
  for (int i = 0; i < 200; i++) { all.add(s.async().once("k" + i).write(new Work(i)).handle((_, f) -> "keyed " + f)); all.add(s.async().write(new Work(i)).handle((_, f) -> "plain " + f)); }
  var n = new TreeMap<String, Integer>();
  all.forEach(f -> { var t = f.join().replaceAll("[0-9]+(, [0-9]+)*", "N").replaceAll("java.*Exception.", "").replace("null", "saved"); n.merge(t.substring(0, Math.min(90, t.length())), 1, Integer::sum); });
  n.forEach((k, v) -> System.out.println(v + " " + k));
  System.exit(!n.containsKey("plain saved") ? 12 : n.containsKey("keyed saved") ? 10 : 11);
} }"""
    % str(CONTROL).lower()
)


def test(folder):
    with Cluster(folder, 5, heap="300m") as c:

        def deploy(new):
            s, r = c.deploy("s", body(new), 16)
            if s != 200:
                raise Harness(str(r))

        def meet(n, step):
            c.until("the client", lambda: os.path.exists(c.work + "/ready" + n))
            step()
            open(c.work + "/go" + n, "w").close()

        deploy(False)
        c.healthy()
        code = []
        t = threading.Thread(target=lambda: code.append(c.java(JAVA, timeout=240)), daemon=True)
        t.start()
        meet("0", lambda: deploy(True))
        meet(
            "1",
            lambda: ([c.kill(int(i) - 1) for i in os.environ.get("DOWN", "123")], time.sleep(3)),
        )
        t.join()
        if code[0] not in (10, 11):
            raise Harness("no partition survived, or the client failed")
        return code[0] == 11


main(test)

#!/usr/bin/env python3
# flake8: noqa: E501
# A Java client writes 20,000 empty histograms of 4 kB each, 80 MB in all, to a node with room for them.
# The write must be saved. CONTROL=1 sets each one's last count to 1.

from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = """record Histogram(long id, long[] counts) {}
public void define(Rules r) { r.table(Histogram.class, r.hashed(Long.class), Histogram::id); }"""
CLIENT = """import blackboard.client.*; import java.util.stream.*;
public class Main {
  record Histogram(long id, long[] counts) {}
  public static void main(String[] a) {
    long[] counts = new long[500];
    counts[499] = Long.parseLong(a[1]);
    try (var b = Blackboard.connect(a[0])) {
      b.space("s").write(LongStream.range(0, 20000).mapToObj(id -> new Histogram(id, counts)).toList());
    } catch (BlackboardException e) {
      System.out.println(e.reason() + ": " + e);
      System.exit(7);
    }
  }
}"""


def test(folder):
    with Cluster(folder, 1, "400m") as c:
        if c.deploy("s", PROGRAM, 1)[0] != 200:
            raise Harness("the deploy failed")
        code = c.java(CLIENT, "1" if CONTROL else "0")
        print("exit", code, c.call("GET", "/v1/spaces/s/tuples/Histogram/count"))
        if code not in (0, 7):
            raise Harness("the client failed")
        return code == 7


main(test)

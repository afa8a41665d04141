#!/usr/bin/env python3
# A taker dies in the middle of taking a table's only row, which is then gone. A deploy must be
# able to give that row's id another key. It shows by chance. CONTROL=1 lets the taker finish.

import time

from harness.cluster import CONTROL, Cluster, main

PROGRAM = """record User(long id) {}
public void define(Rules r) { r.table(User.class, r.hashed(Long.class), user -> %s); }"""
TAKER = """import blackboard.client.*;
public class Main {
  record User(long id) {}
  public static void main(String[] args) throws Exception {
    try (var cluster = Blackboard.connect(args[0])) {
      Space space = cluster.space("s");
      var row = Match.of(User.class).where(User::id, 7777L);
      for (int i = 0; i < 30; i++) space.take(row);
      space.write(new User(7777));
      boolean dies = args[1].equals("dies");
      if (dies) new ProcessBuilder("kill", "-STOP", args[2]).start().waitFor();
      var taken = space.async().take(row);
      Thread.sleep(60);
      if (dies) new ProcessBuilder("sh", "-c", "kill -STOP $0; kill -CONT $1; sleep 1; kill -9 $0",
          "" + ProcessHandle.current().pid(), args[2]).start().waitFor();
      taken.join().orElseThrow();
    }
  }
}"""


def test(folder: str) -> bool:
    with Cluster(folder, nodes=1) as c:
        assert c.deploy("s", PROGRAM % "user.id()", 1)[0] == 200
        code = c.java(TAKER, "lives" if CONTROL else "dies", str(c.procs[0].pid))
        assert code == (0 if CONTROL else -9)
        time.sleep(10)
        if c.read("s", "User"):
            print("the row was not taken")
            return False
        status, reply = c.deploy("s", PROGRAM % "user.id() == 7777 ? 7877 : user.id()")
        print(status, reply)
        assert status == 200 or "give back" in str(reply)
        return status != 200


main(test)

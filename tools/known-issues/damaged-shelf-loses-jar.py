#!/usr/bin/env python3
# flake8: noqa: E501,E731
# One bit of each `shelved-` jar flips on one node of three, the control group's leader. A
# rollback must still work. LASTING=1 goes on: the node checkpoints, the other two get new disks
# one at a time with a healthy cluster between, and all restart. CONTROL=1: nothing is damaged. It
# may pass by chance.

import glob
import os
import shutil
import time
import random, base64

from harness.cluster import CONTROL, Cluster, Harness, main


def program(n, pads=1):
    rnd = random.Random(n)
    text = ", ".join('"%s"' % base64.b64encode(rnd.randbytes(45000)).decode() for _ in range(pads))
    return (
        """static final List<String> PAD = List.of(%s); record A(long id) {} public void define(Rules r) {
      r.rule("r", r.bag(A.class, r.hashed(Long.class), A::id)).fire((a, out) -> { if (a.id() < 0) throw new IllegalStateException(PAD.get(0)); }); }"""
        % text
    )


def test(folder):
    with Cluster(folder) as c:
        for n in (1, 2):
            s, r = c.deploy("s", program(n), 2)
            if s != 200:
                raise Harness(r)

        def replaced_jar_is_gone():
            return len(glob.glob(c.work + "/n*/blob-program-*")) <= 3

        c.until("the nodes to drop the replaced jar", replaced_jar_is_gone, 60)
        lead = 0  # No interface names the control leader. It is the founder unless that was found slow, and then this script passes in vain.
        for f in [] if CONTROL else glob.glob("%s/n%d/shelved-*" % (c.work, lead)):
            with open(f, "r+b") as h:
                h.seek(5000)
                b = h.read(1)
                h.seek(5000)
                h.write(bytes([b[0] ^ 1]))
        if os.environ.get("LASTING"):
            before = set(glob.glob("%s/n%d/checkpoint-0-*" % (c.work, lead)))
            for n in range(3, 40):
                c.deploy("t", program(n, 60), 1, lead)
                if set(glob.glob("%s/n%d/checkpoint-0-*" % (c.work, lead))) - before:
                    break
            else:
                raise Harness("no checkpoint")
            print("checkpoint after", n - 2, "deploys elsewhere")
            time.sleep(3)
            for i in range(3):
                if i != lead:
                    c.kill(i)
                    shutil.rmtree("%s/n%d" % (c.work, i))
                    c.start(i)
                    c.up(i)
                    time.sleep(3)
                    c.healthy(lead)
                    print("node", i + 1, "is rebuilt")
            for i in range(3):
                c.kill(i)
            for i in range(3):
                c.start(i)
            c.healthy()
        code, text = c.cli("rollback", "--space", "s")
        print("rollback:", code, text)
        print("healthy:", c.must("GET", "/v1/cluster")["healthy"])
        return code != 0


main(test)

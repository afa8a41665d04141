#!/usr/bin/env python3
# One sector of a checkpoint gives an I/O error. Two peers hold everything, so the node must start
# and be repaired. CONTROL=1 has the sector read as zeros. Needs gcc.

import glob
import os
import subprocess
import time

from harness.cluster import CONTROL, Cluster, Harness, main

PROGRAM = """record Box(long id, String text) {}
public void define(Rules r) { r.table(Box.class, r.hashed(Long.class), Box::id); }"""

BAD_SECTOR = r"""#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
ssize_t pread64(int fd, void *into, size_t count, off64_t at) {
  char link[40], path[600] = "";
  sprintf(link, "/proc/self/fd/%d", fd);
  readlink(link, path, 599);
  if (at <= 8192 && at + count > 8192 && !strcmp(path, getenv("BAD"))) {
    if (at == 8192) { errno = EIO; return -1; }
    count = 8192 - at;
  }
  ssize_t (*real)(int, void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pread64");
  return real(fd, into, count, at);
}"""


def test(folder):
    with Cluster(folder) as c:
        if c.deploy("s", PROGRAM, partitions=1)[0] != 200:
            raise Harness("the deploy failed")
        for at in range(0, 2000, 100):
            c.write("s", "Box", [{"id": at + i, "text": "x" * 10_000} for i in range(100)])
        time.sleep(6)
        c.kill(2)
        bad = max(glob.glob(c.work + "/n2/checkpoint-1-*"), key=os.path.getsize)
        if CONTROL:
            with open(bad, "r+b") as file:
                file.seek(8192)
                file.write(bytes(512))
        else:
            library = c.work + "/bad.so"
            compiler = ["gcc", "-w", "-shared", "-fPIC", "-xc", "-o", library, "-", "-ldl"]
            subprocess.run(compiler, input=BAD_SECTOR, text=True, check=True)
            os.environ.update(LD_PRELOAD=library, BAD=bad)
        c.start(2)
        c.until("its start", lambda: not c.alive(2) or c.call("GET", "/ready", node=2)[0] == 200)
        print(c.log(2)[-300:])
        return not c.alive(2)


main(test)

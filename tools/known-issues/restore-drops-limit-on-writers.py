#!/usr/bin/env python3
# A restore puts an @OpenToWriters program on nodes of 0.5.0, which ignore the limit.

import os
import shutil
from pathlib import Path

from harness.secured import CONTROL, deploy, main, need, show

TYPES = "public record Rate(long id) {} public record Memo(long id) {}"
BODY = "rules.table(Rate.class, ids, Rate::id); rules.bag(Memo.class, ids, Memo::id);"
LIMIT = "@OpenToWriters({P.Memo.class})"


def trial(c):
    new, old = c.bin, Path(os.environ["OLD"])
    c.up()
    deploy(c, TYPES, BODY, LIMIT)
    c.bb("backup", "--space", "s", "s.backup")
    c.stop(1)
    shutil.rmtree(c.dir / "data1")
    c.bin = old
    c.up()
    c.bin = new
    done = (
        deploy(c, TYPES, BODY, LIMIT, check=False)
        if CONTROL
        else c.bb("restore", "--space", "s", "s.backup", check=False)
    )
    if show("onto a node of 0.5.0", done).returncode:
        return False
    status = show(
        "a closed table",
        c.call(
            c.web(1),
            "POST",
            "/v1/spaces/s/tuples/Rate",
            c.token(c.add("app", "write", "s")),
            [{"id": 1}],
        ),
    )[0]
    need(status in (200, 403), "no answer")
    return status == 200


main(trial, nodes=1)

#!/usr/bin/env python3
# A token is revoked while node 3 is down. The other two lose their disks, and the loss is accepted.
# The command must name the token, which holds again. CONTROL=1 revokes it while node 3 is up.

import shutil
import signal

from harness.secured import CONTROL, Cluster, main, need, show, until


def trial(c: Cluster) -> bool:
    c.up()
    ids = {n: c.id_of(n) for n in (1, 2)}
    token = c.token(c.add("visitor", "read"))

    def answer(n: int) -> int:
        return c.call(c.web(n), "GET", "/v1/cluster", token)[0]

    until(lambda: answer(3) == 200, 30, "the token at node 3")
    if not CONTROL:
        c.stop(3)
    show("the revocation", c.bb("access", "revoke", "visitor", check=False))
    until(lambda: answer(3 if CONTROL else 1) == 401, 30, "the revocation")
    if CONTROL:
        c.stop(3)
    for n in ids:
        c.stop(n, signal.SIGKILL)
        shutil.rmtree(c.dir / f"data{n}")
    c.start(3)
    c.ready(3, "/health")
    removal = ("cluster", "remove", *ids.values(), "--accept-data-loss")
    said: list[str] = []

    def remove() -> bool:
        done = show("the removal", c.bb(*removal, check=False))
        said.append(done.said)
        return done.returncode == 0

    until(remove, 60, "removal")
    c.ready(3)
    until(lambda: answer(3) == 200, 10)
    status = show("the revoked token gets", answer(3))
    need(status in (200, 401), "no answer")
    return status == 200 and (CONTROL or "visitor" not in "".join(said))


main(trial)

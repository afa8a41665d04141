#!/usr/bin/env python3
# Several clients at once ask why the large tuples of a bag have not fired. No node may end: a
# request may wait or get 429. CONTROL=1 reads a page of the same tuples instead.


from harness.small_heaps import (
    CONTROL,
    PORT,
    cluster,
    deploy,
    end,
    env,
    fetch,
    judge_nodes,
    many,
    say,
    tally,
    write,
)

cluster(env("HEAP", 256))
deploy(
    "s",
    "P",
    """import blackboard.api.*;
public class P implements Program {
  record Doc(long id, String text) {}
  public void define(Rules r) { r.bag(Doc.class, r.hashed(Long.class), Doc::id); }
}""",
    env("PARTS", 0),
)
for i in range(env("COUNT", 100)):
    write("s", "Doc", [{"id": i, "text": "x" * env("SIZE", 1000000)}])
for clients in (1, 4, 16, 64):
    got = tally(
        many(
            clients,
            lambda _: fetch(
                "/v1/spaces/s/tuples/Doc" + ("" if CONTROL else "/explain"), port=PORT + 1
            )[0],
        )
    )
    say(clients, "at once:", got)
    if 0 in got:
        break
judge_nodes()
end(0 if 0 not in got else 2, "no node ended")

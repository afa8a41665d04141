#!/usr/bin/env python3
# flake8: noqa: E741
# A feed sends incidents of 100,000 edges, the stated limit, until one is refused. Then it ends them
# all, and sends traffic. The ends and the traffic must get through. CONTROL=1 stops after two
# incidents.

import time

from harness.small_heaps import (
    CONTROL,
    ask,
    cluster,
    end,
    env,
    graph,
    judge_nodes,
    last_words,
    memory,
    say,
    serve,
    short,
    until,
)

cluster(env("HEAP", 128), env("NODES", 1))
graph(env("EDGES", 1000000))
p = serve(768)
arcs = [[int(x) for x in l.split()[1:3]] for l in open("d/graph.gr") if l.startswith("a ")]
say(memory(0))
route = f"/v1/route?from={arcs[-1][0]}&to={arcs[-1][1]}&wait_ms=5000"
saved = []
for i in range(2 if CONTROL else 30):
    s, r = ask("PUT", f"/v1/incidents/flood-{i}", {"edges": arcs[i % 9 * 100000 :][:100000]})
    say(i, s, short(r))
    if s != 200:
        break
    saved.append(i)
    if env("PATIENT", 0):
        ask("GET", route)
time.sleep(5)
say(memory(0))
last = []


def passes(*request):
    return until(40, lambda: last.append(ask(*request)) or last[-1][0] == 200, 1)


for request in [("DELETE", f"/v1/incidents/flood-{i}") for i in saved] + [
    ("POST", "/v1/traffic", "%d,%d,5000" % tuple(arcs[-1])),
    ("GET", route),
]:
    if not passes(*request):
        judge_nodes()
        say("a route:", short(ask("GET", route)))
        say("traffic:", short(ask("POST", "/v1/traffic", "%d,%d,5000" % tuple(arcs[-1]))))
        say(last_words(0))
        end(
            1 if last[-1][0] in (429, 503) else 2,
            "BUG: for 40 s,",
            *request[:2],
            "got",
            short(last[-1]),
        )
end(0, len(saved), "incidents began and ended")

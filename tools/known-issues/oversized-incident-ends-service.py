#!/usr/bin/env python3
# flake8: noqa: E741
# One incident with too many edges, in a body under the limit of 8 MiB. It must get 413, and the
# service must go on. CONTROL=1 sends just over 100,000 edges, in a body that spaces bring to the
# same size.


from harness.small_heaps import (
    CONTROL,
    ask,
    cluster,
    end,
    env,
    graph,
    judge_service,
    say,
    serve,
    short,
)

cluster(384, 1)
graph(2000)
p = serve(env("HEAP", 256))
arcs = [
    "[%s,%s]" % tuple(l.split()[1:3])
    for l in open("d/graph.gr")
    if l.startswith("a ") and max(map(int, l.split()[1:3])) < env("IDS", 10)
]
once = ",".join(arcs)
times = 100000 // len(arcs) + 1 if CONTROL else 8300000 // (len(once) + 1)
body = ('{"edges":[' + ",".join([once] * times) + "]}").ljust(8300000)
s, r = ask("PUT", "/v1/incidents/flood", body)
say(times * len(arcs), "edges:", s, short(r))
judge_service(p)
end(0 if s == 413 and ask("GET", "/ready")[0] == 200 else 1 if s == 500 else 2, "the service lives")

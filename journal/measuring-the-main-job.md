# How the main job is measured

## The problem

The number is a rate that holds under limits on three delays, with every answer exact. Each part is easy to get wrong in
the system's favour.

## Choices

**Open loop.** Lookups are due at random moments and traffic requests at even ones, whatever the replies do, and a delay
counts from the due time. A connection carries one request at a time. Pipelining would save the service system calls
that real clients would not save it. Lanes wake every millisecond, so each delay includes up to that much of the driver's
own; the report shows this part as a row, after a run on a crowded machine in which nobody could tell whose delay it was.

**Freshness comes from the answers.** Each acknowledgement gives its rows' runs, and each `stale=ok` answer gives a run. A
row is fresh when the slowest service first *returns* an answer of that run or a later one. A trivial lookup every 5 ms
keeps that visible at low rates and after the last send. Asking the cluster when a run finished would leave out the
service's cache, which is part of what a user waits for.

**A refusal is infinite,** even if the retry succeeds. The request is still repeated under its key until it is saved,
because the checker must know its runs. If one is never saved, the answers after it cannot be judged, and the run fails.

**No edge is in two requests at once.** The contract leaves the order of overlapping requests open, and with a quarter of the
traffic on 10,000 edges they would collide many times a second. The checker could try each order, which grows
exponentially, or read the final weights back from the system under test. Instead the driver skips a drawn row whose
edge is in flight. That slightly thins the busiest edges while acknowledgements are slow.

**Checks come afterwards,** so they take no processor time from the servers. Answers are sampled evenly over the whole run,
for each of six kinds with and without a path: a plain sample would hold almost no answers from the two unlimited origins,
which are 0.2% of lookups each. The rows are replayed by run, and a textbook Dijkstra searches backward from the target, which
stops early for a set of 2,000 origins as well as for one. A path must start and end right, use open edges, and add up to
the time. A search across 50 million edges takes seconds, so the far kinds get a budget of vertices.

**Earlier traffic.** Reloading 50 million edges for each run takes a minute and a half, and resetting every edge longer. The
service lists the edges whose weight differs from the loaded one, and the driver starts from those. A wrong list would show
as wrong answers.

**Cores and tasks** are sums of gains in counters read every five seconds, because a restarted node or a new leader
starts from zero. Up to five seconds of a killed node's use is lost.

## What went wrong

- With up to 1,000 connections a lane, a slow moment made the driver open hundreds more, and over TLS their handshakes kept
  the service slow: 3.8 s at the median for a 2-second run with no warm-up. The bound is now 300, which covers 20 ms at a
  lane's rate.
- A lane of 25,000 lookups a second needs over half a core, and fell behind whenever the machine was shared. A lane is now
  12,500.
- Two benchmarks at once on one machine gave lookup delays of 17 s with the servers using 2.5 cores. Only figures from an
  otherwise idle machine are reported.
- A first 10-minute run was abandoned after a minute, because other work held the machine's load near 70. The reported run
  followed on the same cluster, and so started from that minute's traffic.
- A disturbance's figures first covered a fixed 10 s. A join looked harmless in those (worst freshness 350 ms), and hurt from
  the 11th second to the 22nd (2.2 s). The window now lasts until freshness has recovered.

## Checks on real data

- New York on five nodes for five minutes at 1,000 updates a second, with a node killed and restarted: 8,866 answers
  checked, none wrong, no request failed. The machine was overloaded, so its delays (lookups p99 3.3 s) say nothing.
- p2p-31's 30,000 changes, sent as traffic, ended on the published distance or unreachability of all 62,586 vertices.
- In Chromium, a closure changed the route on the map of Monaco or Andorra in 78 to 778 ms. With a whole country of 5 million
  edges in view, on an overloaded machine, it took 1.7 s.

## Where the service's time goes

At 30,000 lookups a second on 5 million edges, 61% of its samples were in the search, about 20% in socket calls, and under 5%
in following the runs. Lookups run on the HTTP threads, so there is no hand-off. The price is that a service short of processor
time shows it as delay, not as 429: only requests that wait for the cluster are counted and refused.

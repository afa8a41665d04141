# Leads and patience follow a machine's real speed

## The problem

At two billion edges, hosts stole up to half of some machines' time, and those kept their leads. A node had to be twice as slow to give them up, and it read only waits inside the guest.
Every run waits for its slowest leader.

## What a handover costs

Six nodes of two cores behind links of about 1 ms each way, 10 million edges, 60,000 updates a second, and a service attached. A trial build made each node in turn hand over all that it led, every 5 s.

| | Median | p90 | Worst of 73 |
|---|--:|--:|--:|
| From the last call that the old leader admits to the first that the new one does | 16 ms | 32 | 46 |
| Then making the leader's state | 0.9 ms | | 10 |

With those 73 handovers in 40 s, freshness p99 was 619 ms and acknowledgements 81; in the 20 s before, with none, 643 and 99. So nothing needed mending.
Every node there already ran every rule. A follower that has never run a rule was not measured here; [a joining node's](a-node-that-joins.md) first turns took up to 0.4 s.

## Measuring stolen time

| Source | Sees | Misses |
|---|---|---|
| Linux's waits for each thread, as before | Other processes in the guest | The host, and a stopped process |
| Lateness of the 50 ms tick, as before | Long pauses | Short stops: losing 36% in stops of 5 ms makes a tick 1.8 ms late, or 4% |
| `/proc/stat` | An honest host | Signals, and hosts that hide it |
| **A thread that tries to wake at 100 fixed instants a second** | Any stop over 0.7 ms | Nothing that was tried |

The share of instants missed estimates the share of time lost, whatever the stops' length. A node takes the larger of the last two. The thread subtracts its own waits for a core and skips collections, since those would move with the leads.
A node that lost 36% read 25 to 45%, and the others 0 to 6%.

Stolen time and waits cannot be one figure. On two cores at a quarter of full load, threads already wait 70 to 100% of their running time for each other, so a loss of 36% vanishes in the product. Beats therefore gained a field, and the gauge is off until `cluster finalize`.

A wrong guess: the margin for stolen time first grew with the node's own waits. But each SIGCONT wakes every thread at once, the node read waits of 800%, and its margin hid the theft.

## The verdict

These are from a model of two billion edges at 400,000 updates a second, with eight seeds. Differences under a fifth mean little.

| Rule | Freshness p99, ms | Handovers a minute |
|---|--:|--:|
| As before | 1,730 | 12 |
| Each lead goes at once to its fastest replica | 1,159 | 55 |
| The node's verdict, after 1.5 s, as for other gauges | 1,416 | 30 |
| **After 1 s** | 1,295 | 37 |
| After 1 s, and back after 5 s in place of 10 | 1,269 | 45 |
| After 0.5 s | 1,175 | 67 |

Half a second was built first. When all six simulated nodes began to lose time together, three called themselves slow before the others had spoken.
One verdict for all gauges keeps one path for status, readers and relays. Each gauge is now a margin and a factor, in place of seven constants and a second rule for followers that limp too.

## Sound nodes that limped in the simulator

Ten of 40 seeds had one. A simulated clock leaps by up to 0.3 ms whenever a worker reads it, so the busiest node's ran up to three times too fast, and it saw late ticks and long round trips. With true clocks none of the eight that the test tries limps.

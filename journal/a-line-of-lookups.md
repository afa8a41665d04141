# A line of lookups

## The problem

Under more lookups than a service could answer, traffic hung. An HTTP thread answered all that its sockets held before it looked at them again, so a round was as long as the queue. A change starts only if its caller was seen in the last 250 ms, and in a longer round nobody was. Changes were also refused whenever a thread was crowded, even if lookups crowded it.

## Options

| Option | Result |
|---|---|
| Trust a caller for 5 s | A trial saved 24% of the writes within a second. It lets late writes through again. |
| Refuse all the excess at once (0.6.0) | Refusals are cheap only beside a search: the request must still be read and answered. At ten times the load they fill the round themselves. |
| Keep the lookups in a line, and give it a slice of each round (chosen) | Below. |
| The same, newest first | Not built. Those that are answered would be fresh, but a client that waits on an old one would hold its connection until it timed out. |

`LookupLine` lets a round start lookups for 20 ms, and queues the rest. Changes pass the line. A slice grows to the length of the rest of the round, up to 100 ms, so that a rush of changes cannot starve lookups in turn. A lookup whose client has left costs no search.

## Measured

One service on one core, with 2,000 updates a second. For 20 s, 200,000 lookups a second are offered, 20 at a time on up to 2,000 connections. One run each, at a high priority on a machine with a load of about 80, so the figures are rough.

| | Writes saved within 1 s | Acknowledgements, p99 | Lookups answered a second | Their median delay |
|---|--:|--:|--:|--:|
| 0.6.0, first and second 10 s | 12% | 5.4 and 4.4 s | 7,900 and 24,900 | 0.76 and 0.45 s |
| The line | 100% | 1.07 and 0.11 s | 16,400 and 22,900 | 2.4 and 1.4 s |
| The line, offered 26,000 | 100% | 0.34 and 0.10 s | 16,700 and 24,100 | 1.8 and 0.012 s |

The first 10 s include compiling. The flood's 22,900 is 95% of the last row's rate, which is at or a little under the peak.

**The cost** is the lookups' delay. All 40,000 that the clients have open now wait their turn, where most were refused. A refusal also waits its turn, so it does not come within 100 ms. Refusing one in five is a guess at the balance, and was not tuned.

A node's own HTTP port has no such line yet.

# Slow and new services

## A slow twin

In a run at two billion edges, the hosts took 45 to 70% of the time of one or two machines, for minutes. A second service for each region would not have helped much: each asker kept to one of them, chosen by their tokens.
So half of all questions for that region went to the slow one, and a request's traffic waits for the verdicts of every region.

| Question | Chosen | Rejected, and not built |
|---|---|---|
| Whom to ask? | Of those that have the run, the least slow: its worst recent delay, which fades by a factor of e each second, or the age of its oldest open question. | The fewest open questions. One asker seldom has more than one open at a service, so it would learn nothing between stalls. |
| Which run is common? | One that some service of each region has. | Waiting for all would let the slow twin set everybody's freshness. |
| What does the slow one ask about? | The others keep its run for a second longer, and for all the time that the cluster has stopped. | Letting go as before would make its far lookups begin again and again. |
| A stall that begins after the question | Verdicts are asked of the twin too after 25 ms, if that one looks quicker. | Doing so for lookups. Their limit has passed by then, and it would double the costliest work under overload. |

One client sent a forwarded lookup and a row of traffic in turns for 6 s, while one of the region's two services was stopped for 200 ms in every 300. Each cell is one run, on busy cores, and nothing failed.

| Requests over 100 ms | The first twin is starved | The second |
|---|---|---|
| Before | none in 561 turns, since the asker kept to the other | 15 lookups and 5 acknowledgements in 160 |
| After | 1 lookup in 638 | 2 lookups in 781 |

So a lookup still meets the slow twin whenever that is tried again. Whether that spoils a p99 at full size is not known.

## A new service

A service listened after 20 s at the latest. At two billion edges that was 10 to 60 s before it was warm, so the default is now 600 s.

A regional one also listed itself only once it listened, and the others accept only those that are listed. So it had no connections for its first requests, and its rehearsal could not ask anybody.
It now lists itself at once, with a bit in its id that says not to ask it. The last 3 s of its rehearsal then include forwarded lookups, far starts and other regions' verdicts, on the live services.
Services of 0.4.0 would dial such an entry, so it is written only once the upgrade is finalized.

| One of three services restarted, on 10 million edges and busy cores; ms | The first 20 random lookups | The first 200 | The worst |
|---|---|---|---|
| Before | 560, 210 | 1,759, 1,393 | 215, 38 |
| After | 279, 185 | 1,766, 1,203 | 67, 30 |

That is within the noise. Both builds had their connections by the time of the first lookup, which a script sent some tenths of a second after `/ready`.
The code that answers other services is still not rehearsed, and services that all start together have nobody to ask.

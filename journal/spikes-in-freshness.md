# Spikes in freshness

## The problem

With the top of two billion edges, freshness passed 2 s about once a minute, and [nobody knew why](the-chain-of-top-cells.md). The guesses were checkpoints of large rows, collections, and the compiler. All three have a part.

## Pauses that grow the heap

`replay-top` on three nodes showed a spike of 2.1 s among p99s of 0.7. Six pauses of 111 to 219 ms fell within 2.2 s of each other, where the usual one takes 6. Their logs all read alike:

```
Humongous regions: 447->216
Pause Young (Mixed) 1675M->1014M(1754M) 219.153ms
User=0.00s Sys=0.30s
```

Large arrays do not count towards G1's next young collection, so their garbage fills the committed heap. The pause must then grow the heap, and copy into pages that were never touched. That is all system time, about 3 ms a megabyte on these
virtual machines. A run waits for any paused node, and the next run is then larger.

A quarter of all allocation came from checkpoints, which copied each large row three to five times: to remember its key, to undo later patches, into a growing buffer, and out of it.

The whole graph on 39 nodes agrees in part. In 300 s, 70 stages took over 100 ms longer than their neighbours, and 14 of them coincided with a pause of half that excess. Mixed pauses just after a growth had a p90 of 75 ms, and others of 25.
Two of the longest came as 360 MB survived at once, probably a replica that was moved. **The other 56 are not explained.** The hosts took up to half of some machines' time during that run.

| Change | Effect |
|---|---|
| An image copies a large row once, or twice if it has been patched since | Eight rows of 1 MB allocate under 12 MB, where they took 24. |
| [Shifts](wide-cells-in-tiles.md) need no second array beside each stored one, and make smaller tuples | With the row above, pauses over 70 ms fell from 53 and 50 in a replay to 16 and 5, the upload included. Those nodes had regions of 8 MB, as a heap of 12 GB has. |
| `HeapPrefault` has Linux back a heap of 10 GB or more as soon as it grows, on a thread of its own | Measured only with the next row; see below. |
| A node with such a heap and a machine to itself keeps 28 to 40% free, not 15 to 25 | It should then grow after marking, seconds before it needs the room. That costs about a fifth more memory. |

| Two billion edges at 40,000 updates a second; one run each, on other machines | Before, 205 s | With shifts and both changes to the heap, 600 s |
|---|--:|--:|
| Mixed pauses over 70 ms, of all | 21 of 1,745 | 4 of 1,552 |
| The longest, ms | 247 | 87 |

In the traced part of the second run, 31 stages still stood out, and only one of them met a pause. A node that joined had pauses of 75 to 160 ms while it filled its heap.

**On one machine the changes to the heap showed no gain.** Three nodes whose heaps started at 600 MB had 10 and 17 pauses over 70 ms without them, and 15 and 12 with them, the upload included. That machine had a load of 60 to 90 on 32 cores.
So the gain above may belong to the shifts in part, or whole.

`-XX:+AlwaysPreTouch` would touch new pages inside the pause that adds them. With `-Xms` as large as `-Xmx` it avoids all of this, but takes the whole heap from the start.

A heap of 4 GB has regions of 2 MB, so the top's log entries count as large arrays there. It still had pauses of 110 to 300 ms while it grew. Larger regions were not measured by themselves, and are not the default.

## The compiler

In the first 15 s of a replay the compiler had 61% of the nodes' time, and 12% a minute later. The vector kernels still made objects after 20 s, so they had not been optimized yet. One compiler thread had spent 9.9 s on two methods that only read
a program's classes at a deploy, while all of Meridian's rules took 3.5 s. A node now limits the size of such compilations, so they end at once. With the limit on our own classes, the JDK's `CodeImpl.forEach` took their place, with 3.7 s, so it has the limit too.
The gain in freshness was not measured by itself.

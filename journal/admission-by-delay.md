# Admission by delay

## The problem

Three nodes with 1 GB heaps on four cores ran jobs of 50 hops. After 15 s at five times their capacity, 0.6.0 saved no whole write in the next 55 s of a tenth of it.
At ten times it did 0.4 million tasks a second, an eighth of its best, and a second space was refused as `full`.

A leader refused triggers only by a count that followed the heap. It took 64 bytes of a chunk for one task, though they hold several, and ignored the 2 MB that each channel may hold.
So the space took in minutes of work, and a stored backlog runs at a third of the speed. The partitions that were not jammed went on saving their pieces of each write, which flowed into those that were.

## Options

| Option | Built | Result |
|---|---|---|
| Each leader refuses pieces past 100 ms of work, counting the tuples that it has sent and not had acknowledged | As a trial | 4.2 million tasks a second at ten times, and recovery in about 5 s. But almost no write was whole. And unacknowledged tuples include the time of two commits, so on a slow disk or a long link the limit would shrink to its floor with idle cores. |
| Partition 0 gathers delays and sends one rate down, as FoundationDB's ratekeeper does | No | A busy free-running space sends no reports, so it needs a new stream through the tree. Writes would depend on partition 0, which they do not now. One hot partition would slow writers who never reach it. And a rate needs a model of what a trigger costs, where a window does not. |
| Send one piece first, and the others once it is saved | No | It needs no new message. But it checks one partition, and the pieces of many writes share a request of 512 KB, which is seconds of work. |
| **Leaders say that they are behind; the client then asks for room, and holds the write whole** | Yes | Below. A calm space pays nothing: no message and no byte. |

A jam reaches the partitions that feed it in a field of any message, halved at each hop so that it dies out in a cycle.
At first a word stood until its time was up, so each echo lasted 300 ms more. `short-relay` then drained and stood idle for 200 to 600 ms in every second and a half, and ran at 3.8 and 4.5 million tasks a second beside 0.6.0's 6.7 to 9.2.
A speaker's later word now replaces its last. On busy cores it then ran at 2.0 and 2.6 million, against 1.5 before and 0.6.0's 1.8. A target of 250 ms for 60 gained nothing.

Runs need another measure, since a run's length is not proportional to its writes where rules fold them. A leader counts only the time in which it fires tasks, so a run that waits for a new leader or a later tier holds nobody back.
If a limited run was a quarter smaller and did a fifth less in a second, shrinking does not pay, and the target becomes twice that run's time.

## Results

`tools/overload/run.sh` ran once for each row, with three nodes on four reserved cores of a busy machine. Bursts lasted 60 s, and writes had a timeout of 2 s. Rates are thousands of jobs a second, of 50 tasks each.

| Space and heap | Offered | Saved in whole writes | Saved in part | A job, s at p50 | Usual again after, s | Quiet space's p99, ms |
|---|---|---|--:|---|---|---|
| Free-running, 1 GB | 83, 208, 417 | 64, 69, 66 | 0 | 2.9, 3.8, 3.9 | 1.0, 3.0, 2.5 | 98, 95, 85 |
| Free-running, 3 GB | 114, 284, 568 | 67, 63, 68 | 0 | 3.2, 4.0, 4.5 | 0, 0, 0 | 85, 79, 90 |
| In runs, 1 GB | 73, 181, 363 | 58, 71, 78 | 0 | 5.6, 6.1, 6.2 | 3.5, 1.0, 0.5 | 206, 150, 154 |

The offers were 2, 5 and 10 times what a closed loop had carried in the cluster's first 35 s. The nodes were still compiling then, so against what they saved later the largest offers are 6, 8 and 5 times. "Usual" comes from the first calm phase, and is as generous: its p95 was 0.5, 2.0 and 1.8 s.
A job took 0.3 to 0.6 s in calm phases, and 0.6 to 1.4 s in runs. The quiet space lost nothing. In the second row three writes were refused in the first calm phase, during a stall that was not traced.

A last run fixed the capacity at 65,000, with bursts of 20 s at a true 2, 5 and 10 times that. The free-running space saved 92%, 108% and 116% of what a closed loop carried afterwards, and no write in part.
The build before admission had not ended the same run after 6 minutes, where this one took under 4, so it gave no figures.

| Other checks, once each | Result |
|---|---|
| The burst that 0.6.0 never got over: 15 s at 250,000 jobs a second, on nodes that had run for 20 s | It saved 36,000 a second in whole writes, and one write in part. A job took 0.27 s at the median in the next 15 s. |
| The two bursts that made a quiet space refuse writes as `full` | It refused none. |
| 60 writers over HTTP at three nodes for 30 s, half with idempotency keys, and jobs of 100 tasks | 242 writes were saved and 571 got 429, with a `Retry-After` of 1 to 5 s. The tasks were exactly those of the saved writes, and ended 7 s later. |
| Two million timers that fall due together | A lone write was saved within 0.21 s. Its own task still waited 2.6 s behind them, since the oldest goes first. |

The main job is no slower. It ran at 160,000 updates and 40,000 lookups a second on 10 million edges and 32 cores, with a second at five times the updates and a killed node, three times each in turn. Nothing failed or was refused.

| | Freshness p50 | Freshness p99 | Acknowledgement p99 | Nodes' cores |
|---|---|---|---|---|
| Before | 387, 393, 379 | 1,638, 1,155, 938 | 442, 440, 206 | 5.0, 5.4, 5.0 |
| After | 350, 377, 369 | 836, 979, 1,032 | 225, 201, 206 | 4.3, 5.1, 4.8 |

The ranges overlap, so this shows no gain either.

## A slow later tier

An outside test by a model put a rule of 30 µs in tier 1, wrote to tier 0 for 30 s, and waited 66 s for the end; with the rule in tier 0 it took 1 s.
Runs were held back, since none is cut while a later tier has a queue. But writes were not, so each run was larger than the last.

| Option | Verdict |
|---|---|
| Tier 0 sizes runs by the time between them | It needs no message, but cannot tell work from a dead leader. Every election would hold the main job's writes. Not built. |
| A later tier tells how long its last run took | That is two runs late, and at ten times the capacity each run is ten times the last. Not built. |
| **It foretells the run whose chunks it acknowledges,** from their bytes | Chosen (`TierLoad`). The figure travels in the field that carries a jam, and belongs to the sender's present run. |

Meridian's cells fold their input, and a cold node's first run is ten times slower than its next. So the pace is the quicker of two runs', a later tier may take twice the target, and it tests itself whether shrinking pays.
A limit lapses after twice the time foretold, so a tier that dies in its run holds nobody for long. A middle tier counts what it hears as its own run's time. Only other tiers are heard, so that nothing goes round.

At first the writers' leader took the longest time that it heard in a run, and judged by that whether shrinking paid. Another change moved the simulator's dice, and the test failed: a tier's first words were still about the larger run before,
so a small run looked as long, and the target grew to 5.5 s. Taking the last word failed too, since one about a single chunk raised the limit fivefold for a moment. Now any word can lower the limit, and only a run's last can raise it, to twice as much at most.

The outside script now ends within its 20 s. In the simulator (`BurstsTest`), about 380 of 600 writes were saved with the slow rule in the second, third or fourth tier, and the work ended 3.4 to 4.1 s after the last.
Another seed took 7.5 and 3.7 s. On a third, leads kept moving, each new leader began without a limit, and the work took 50 s and more.
A slow partition that only its own tier feeds is still not heard.

## The first burst after a quiet spell

On 12 quiet cores `short-relay` still ran at 4.9, 4.9 and 5.7 million tasks a second, against 0.6.0's 7.4, 9.7 and 11.5. I blamed the target, and tried a longer one, shorter pauses, a longer memory of the pace, more free tasks and no hearsay.
The times at which the forty writes ended showed something else: **one stall of 2.05 s, after the third to fifth write,** in five of six settings, and with asking switched off too.

A pace is measured by the wall clock, so an idle leader's is next to nothing. For a burst's first 100 ms any queue seemed endless, a piece was refused, and its client waited for the longest time that it accepts.

| Option | Verdict |
|---|---|
| Count only busy time in the pace | The truer figure, but runs and the trickle use it too, and a new leader would still have none. Not built. |
| **Put nobody off for longer than the leader has been behind** | Chosen. A wrong estimate costs 20 ms, then 40, and a lasting jam gives the same advice as before. |

Each cluster below ran `short-relay` twice and then `short-hot`. Figures are millions of tasks a second.

| | `short-relay`, first | Second | `short-hot` |
|---|---|---|---|
| 0.6.0 | 6.5, 6.0, 5.2 | 8.0, 8.2, 8.7 | 3.1, 4.0, 3.9 |
| With the change, in turn with it | 5.3, 5.8, 6.4 | 9.3, 6.8, 7.7 | 3.4, 3.2, 3.2 |
| And pauses of 20 ms at most | 5.4 | 6.8 | 3.5 |
| And a target of 200 ms as well | 5.8 | 7.3 | 3.7 |
| No admission by delay at all | 4.3 | 6.2 | 2.4 |

So what may be left of `short-hot`'s loss is not admission's.

## Wrong guesses

- **All waiting tasks count.** Tasks that wait for a dead partition, or for memory, would then have closed live partitions at 4,096 tasks. Only ready ones count, which leaves contended rounds to the old count.
- **Weigh the queue as a batch begins.** In the simulator, with slow workers, what had arrived since the last batch counted as delay although one batch finished it all. It is now weighed as the batch ends.
- **Let 250 triggers a second through, whatever the delay.** That was twice the simulated cluster's capacity, and would be for any rule of 10 ms. The trickle now follows the tasks that fire.
- **The trickle need not pass the count that follows the heap.** Two million timers that fell due together passed that count, and a lone write waited 6 s for them. They are in memory already, and each write is charged for its own, so the trickle now passes while tasks fire.
- **A new leader may start with a fixed allowance for a run.** It was 65,536 triggers. A door takes that in a third of a second at the main job's largest size, so each handover could have held writes back. That was found by reckoning. A leader now has no limit until its first run shows a pace.
- **The pace is that of the tasks that fire.** Tasks that a stream of changes wakes, and that are tried in vain, then made a backlog with a pace of zero, and no trigger passed. `DozingTest` showed it. Every turn now counts.
- **Capacity is what a large batch gets.** Batches of 100,000 or 300,000 jobs, each awaited, did 35,000 to 37,000 a second, half of what the admitted overload did. The benchmark measures a closed loop.

## What it misses

- Most refusals come within a few milliseconds, but some only after half the timeout. Jobs that were let in together end together, so room comes in waves, and a write that looked hopeful can miss one. The median was under 5 ms in eight bursts of nine, and the p95 always 1 s.
- The same waves refuse up to 38 writes, which is 2 s of them, after the load has dropped.
- A write that sets out before the first leader has said that it is behind can still be saved in part, if its timeout is under 5 s.
- Heaps of 8 GB, the main job at its full size, and Meridian at ten times its capacity were not measured.
- The free 4,096 tasks are minutes of work if each takes 50 ms. They are there because a space is also used as a durable queue.

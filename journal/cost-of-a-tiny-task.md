# What a tiny task costs, and where relay and hot stop

## The problem

The goal was ten times the best durable peer on relay and on hot, which on 12 cores means about 7.5 and 6 million tasks
a second. The first whole version did 1.0 to 1.5 million of relay and 0.8 of hot.

## The bottlenecks, in order

**1. A backlog that never drained.** The profile showed `Store.remove` at 16% and followers at a third of all time,
though a token should be born and consumed without ever being stored. Each batch took in at least 32 KB of arrivals, so
that grants would never wait behind a backlog. Once triggers were being stored, a batch could run fewer tasks than that,
so the backlog fed itself. Now only chunks that carry letters are forced in, and others every 100 ms; the rest wait as
packed bytes. A batch also runs overtime to finish triggers that are not stored yet. With shorter parcels and deltas, the
log fell from about 20 bytes a task to 11. Relay went to 2.1, 3.5 and 3.3 million (9957da1).

**2. The collector's pages.** ZGC's heap is shared memory, which gets no huge pages on this kernel. The same commit with
G1 on huge pages did 5.3, 5.0 and 5.9 million, in alternate runs. See [jvm-flags.md](jvm-flags.md).

**3. Searching pages,** at 23% of a node's time, nearly all cache misses. Keys were three longs side by side, so a page's
keys spanned twelve cache lines. The first parts now lie together, and the rest is absent while it is zero. A table of 256
shortcuts spares a hot row the search. Sampling one task in 31 for the list of hot keys cost about a sixth of a task, for a
reason that we did not find; it now takes four samples a batch. The benchmark's own key table also got the 18 bits that
the peers' has. Together these gave 6.6, 6.4 and 5.3 million (59e3d2a), in alternate runs with the baseline's 1.0, 1.5 and
1.1. That is not clearly outside the range of step 2, and the four changes were not measured apart on a quiet machine.

The baseline finished hot and the light workloads in only one of its three runs: 0.81 million, 721,000 with 1,000 tokens,
and a hop of 0.68 ms. In the other two it failed during hot, and its error was not kept. None of this work changed the
light workloads, which wait for the disk.

**4. Garbage.** In a one-thread harness with no network or disk (12 leaders and a follower each), a task allocated 790 to
880 bytes: a parcel and a copy of its bytes for each tuple read or written, a task, a spot, a need, a binding and a table
access. The first version of this entry said that only a second, special path could avoid them. It did not take one.
Parcels are now read where they lie in their chunk, outputs stay in one buffer, and one attempt serves a whole batch
(acd0cd2). That left 310 bytes, and took a relay task from 645 to 570 ns, run side by side. We had hoped for half.

The reused objects are made anew for each batch. Kept longer they would be promoted, and G1 then charges a memory fence
for each reference stored in them.

**5. Followers' cold pages.** Each entry touched nearly all of a partition's 260 leaves, on whichever core was free.
Applying half a megabyte of entries in one go took a follower from 85 to 53 ns a task (e2a4893).

**6. The cost of a batch.** A leader stopped taking in chunks after 1.5 ms, so that their tasks could finish unwritten.
With parcels taken one at a time that margin has no purpose. At 4 ms an entry holds 7,500 tasks, not 2,200; each leaf is
copied and compared a third as often, and more writes of one counter fold into one. The harness went from about 550 to
440 ns for the leader and from 53 to 27 for a follower (4200033). This was the largest gain on the cluster, and the least
work. An idle partition still ends its batch at once.

**7. The first seconds.** Counters in the hot partition's leader showed 340 to 380 ns a task for most of a run, but
1,100 to 2,100 in the first three seconds, with 365,000 triggers stored. The driver's writes of 50,000 tokens used up a
batch's time in being parsed, so their triggers were stored; the next batch ran the stored ones first, and stored its own.
Now overtime counts from the first task and grows with each, and behind a backlog a large write waits up to 50 ms
(4200033, 362adb0). With only 10 hops a token, hot then ran as fast as with 50: 4.5 million against 4.4 and 4.8.

**8. The hot row, and a partition's own outputs.** A quarter of the hot partition's tasks are triggered by its own
outputs, which still went the long way, through a copy and the agenda; they now wait packed, like a chunk. And the last
rows that tasks set stay as records until the batch ends or anything but a task looks, if they hold only primitives
(1a1201e). That leans on what `java.lang.Record` already demands, that a record rebuilt from its fields equals itself.
Side by side in the harness, hot's limit went from 4.7, 4.8, 5.3 and 5.5 million to 5.4, 5.9, 5.8 and 6.1. We had
expected twice that gain. The simulator's random programs had only a slot with an array in it, so they got a second kind.
Even then 1,500 seeds passed with both stores before a loan taken out, since a batch takes its letters first; `EngineTest`
catches that.

**9. A hot partition that changed cores, and code compiled again.** A profile by thread showed the hot partition's turns
spread over all four workers of its node (3.8, 3.5, 2.8 and 2.5 s of an 8 s run). It went to the back of the queue whenever
any job waited, and left its cache behind. Now it keeps its thread unless another job has waited 2 ms (f7ec2df), and one
worker had 8.3 s of an 11 s run. Twelve runs each, alternately, gave a median of 4.25 million against 3.76, but ranges of 2.8
to 5.2 and 3.0 to 5.2, so the gain is not proved. Each new space also loaded its program's classes again, and the first
million tasks paid for compiling them: 313 ns a task in the harness, against 255 later. Spaces and revisions with the same
jar now share classes, unless those could hold state (66d19da).

**10. A backlog that writes kept up.** On 0.3.0, `short-hot` came out a fifth slower than on 0.2.0. We expected a longer path for each task, since tasks had gained
quotas, lanes and tiers. But one warm node took the same time for both: 10.5 s of its workers in each profile on one machine, though 18 against 15 on a noisier one.
The loss was in a cluster's first runs, which have a quarter more methods compiled again, and now and then a run fell to half its speed.

A count of stored triggers explained those. A usual run stores under 40,000, and a slow one stored 750,000 to 1,200,000. Once a slow moment had left one write's 17,000 triggers stored,
the next write was let in 50 ms later, before they had gone, and was stored whole behind them; and so on to the last. Now large writes wait for up to half a second,
if the backlog will be gone by then at its pace so far. Behind slow tasks they wait 50 ms, as before.

| Million tasks a second on 12 quiet cores: a cluster's first `short-hot`, and its second | 0.2.0, in turn | 0.3.0 |
|---|---|---|
| Before | 4.0, 4.7; 4.5, 4.5 | 2.8, 4.0; 2.9, 4.0 |
| After | 3.2, 4.2; 4.9, 4.4 | 4.1, 4.6; 4.1, 4.2 |
| And with a heap that never shrinks; not kept | | 4.2, 4.0 |
| And with three times the overtime, and the engine's four largest methods never inlined; not kept | | 4.2, 4.2; 4.6, 4.0 |

**That did not win it all back.** In [the last run](figures-of-0.3.0.md#the-last-run-at-3e9621ef) hot was still 15% behind 0.2.0.

## Tried and dropped

| Idea | Result |
|---|---|
| Finding the rows of the next 32 arrivals in step, so that their cache misses overlap (906dd22) | In alternate rounds of one process: 438 ns against 445 without it, on 100,000 counters. On ten million, 1,380 to 2,210 against 1,550 to 1,880. Not worth 150 lines. |
| Reading a variable-length integer as one word, with no branch on its length | 356 to 447 ns against 344 to 372. The larger method was no longer inlined, and allocation rose by 28 bytes. |
| `-XX:InlineSmallCode=8000 -XX:FreqInlineSize=500` | 6 to 16% better in the harness, but 14 to 27% worse in one run on a cluster. |
| Deeper prefetching for allocation; ordinary object headers | Nothing outside the noise. |
| Spinning for 0.6 ms before a thread sleeps | A lone hop took 0.35 to 0.38 ms with the loops spinning and 0.32 with the pools too, against 0.42 in the best runs without. It costs two to four times the processor time, in every lightly loaded cluster. |
| Direct I/O for the log | Three processes syncing at once: 176 to 224 µs, against 190 to 235 buffered. |

## Where it stops

At 39402e0, with the peers' own sizes, relay ran 11.7 to 13.1 times as fast as Kafka Streams in the same runs, and hot 6.3
to 7.3 times. A lone hop took 0.53 to 0.63 of PostgreSQL's time. [Its own entry](a-lone-hop.md) follows it from there.

After step 9, at 104f1d7, hot was 6.4 to 7.1 times Kafka Streams: 3.9, 4.1 and 4.0 million against 4.1, 3.5 and 3.4 before it.

Hot puts 58% of all tasks on one thread, which is busy 99% of the time. Ten times Kafka Streams leaves it about 280 ns a
task, and it takes about 370. Its profile in the harness, before step 8:

| Part | Share |
|---|--:|
| The rule's own body, nearly all of it two cache misses in its table of keys | 31% |
| Reading and decoding the counter | 10% |
| Encoding and storing the counter | 13% |
| Reading the parcel and decoding the token | 9% |
| Encoding, placing and sending the output | 10% |
| Naming keys, binding, limits, counters and the loop | 24% |
| The difference for the entry, and the rest of the batch | 3% |

The table is the same one that the peers' programs use. A smaller one would gain about a quarter, and would say nothing
about the runtime, so it stays. What is left is a separate loop for rules with one slot, which by this profile would
save up to a quarter. It would be the engine written twice, and would reach the goal only together with a smaller table.

## Not tried

Logging inputs instead of effects, and merging at the sender. The log is 11 bytes a task, relay's
tokens cannot be merged, and no profile pointed at them.

## Wrong guesses

- *"The engine costs 275 to 370 ns a relay task,"* from the early spike. That engine had no reservations, watches, limits or
  buffered effects, and unboxed keys. Generality doubled it.
- *"A branch-free search will fix the page search."* Its share rose, from 17% to 23%, as the rest got cheaper: the cost was
  the misses, not the branches.
- *"Garbage is the cost, since it pushes rows out of the cache."* Removing two thirds of it gained an eighth. On these
  virtual machines a line that is not used for a few milliseconds leaves the shared cache whatever we do: chasing pointers
  through 2 MB costs 14 to 19 ns a step, and through 8 MB up to 70.
- *"A quiet machine gives steady figures."* Six runs of one and the same engine gave 5.3 to 7.8 million on relay. The
  host's other tenants decide a fifth of any figure here, so only comparisons within a run mean much.

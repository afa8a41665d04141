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

## Where it stops

In a one-thread harness with no network or disk, a task costs the leader 500 to 700 ns and each follower about 90, and
allocates 780 bytes. For hot:

| Part | Share |
|---|--:|
| Writing the counter, and routing the output | 15% |
| Reading the counter | 16% |
| One follower applying the entry | 11% |
| The rule's own table lookup | 11% |
| Decoding, encoding and taking in chunks | 15% |
| The difference for the entry | 5% |
| Naming keys, binding, the agenda and the rest | 27% |

Hot puts 58% of all tasks on one thread, so 6 million a second leaves 290 ns a task, and we measured about 700 on the
cluster. No single part is large any more. What would be needed is a second path for rules whose only inputs are slots at
the trigger's key: compiled per rule, keeping a hot row decoded between tasks and encoding it once a batch, with no parcel,
need or binding objects. That would be the engine's logic written twice, and we did not build it. Relay would gain from it
too, and needs only a sixth more.

## Not tried

Logging inputs instead of effects, merging at the sender and sending before the commit. The log is 11 bytes a task, relay's
tokens cannot be merged, and no profile pointed at them.

## Wrong guesses

- *"The engine costs 275 to 370 ns a relay task,"* from the early spike. That engine had no reservations, watches, limits or
  buffered effects, and unboxed keys. Generality doubled it.
- *"A branch-free search will fix the page search."* Its share rose, from 17% to 23%, as the rest got cheaper: the cost was
  the misses, not the branches.

# What is left of an update's cost, and of a hot task's

With [the journal of patches](a-journal-of-patches.md), paced runs and doors, three nodes take 250,000 updates a second within the limits on a quiet host. That entry has the runs. This one has what was tried next.

## The profile

At 200,000 a second on 50 million edges, an update costs the nodes 34 µs. No line but the rule stands out.

| Part | Share |
|---|--:|
| The rule: upper cells 19%, leaves 8%, decoding shapes 4%, its other reading and writing 10% | 41% |
| Followers applying entries | 9% |
| The collector | 7% |
| Making patches and entries | 6% |
| Checkpoints | 5% |
| Writing the log | 4% |
| The compiler, in the first minute | 4% |
| Pushes | 3% |
| The engine, Raft, calls and sockets | 21% |

## Kept: longer entries

An entry ended once 4 MiB had been put, and a patch counted as its whole row. Patches average 220 bytes and their rows 4,400, so such entries were a twentieth of the intended size.
A patch now counts as its own bytes. In the two quiet runs the nodes went from 8.0 cores to 7.1, but half of that was the compiler, and the rule also ran 4% faster by chance.
The log's part fell by a tenth. So the gain is a few hundredths, from one run each.

## Not kept

These ran on busy cores. Samples are of 4 ms, out of 15,000, with 20 million edges. The patches were 90,000 real ones, of 105 steps on average.

| Idea | Result |
|---|---|
| A log of two to four times the checkpoints, where it is a half to two | Checkpoints took 431 samples for 714. With twice the log on 32 cores they took 531 against 505 to 644. It would double the disk and a restart's replay for 2% at most. |
| Keeping every `Shape` decoded | Starting a repair took 185 samples for 554, which is 2.5% of all. Each leader would hold its shapes a second time, unpacked. |
| Never storing a trigger that its own stage consumes | Not built. All adding and removing of triggers is 2.5% of the profile, and `gather` reads them from the store. |
| Applying a patch with no branches, in one pass or in three | 1.8 to 2.4 µs and 1.6 to 2.2, against 1.5 to 2.1. |
| Reading a row's cache lines before patching it | 1.4 to 1.8 µs, which is under 1% of all, and costs a sparse patch more. |
| Writing a patch with no branches | 1.3 to 1.5 µs against 1.4 to 1.5. |
| Searching a page with three probes at a time | 63 to 71 ns against 60 to 74 in the cache, and 529 to 949 against 543 to 994 out of it. |
| Finding a leaf's next arc before storing the last | Leaves took 1.86 times as long as the next level, against 1.81. |
| Listing a dense row's lower rows by groups | Upper cells took 3% less in `Survey`, which is 0.6% of all. |
| Checking the rows of a `minPlus` with no branches | Nothing outside the noise. |

**The wrong guess** was that mispredicted branches make a patch slow. A step takes 13 to 18 ns with or without them.

## The hot key

The goal for `short-hot` is ten times Kafka Streams, and **it is still missed**. Nothing was changed for it.

Counters in the hot partition's leader showed it busy for 97% of a run, with no stored triggers and megabytes of arrivals waiting. So no protocol holds it up.
On busy cores a task took 310 to 620 ns, and the goal leaves [about 280](cost-of-a-tiny-task.md#where-it-stops).

| Part of that thread | Share |
|---|--:|
| The rule's own body, which is two cache misses in its table of keys | 36% |
| Reading the trigger, naming keys and binding | 23% |
| Encoding, placing and sending the outputs, and committing | 18% |
| Searching pages | 4% |
| The driver's writes | 4% |
| The loop, limits and the entry | 15% |

Twice the speed would need the runtime's part to shrink to a fifth. The tasks of one key are a chain, each reading what the last wrote, so other cores could take only the decoding before it and the encoding after.
Each task would then fetch its objects from another core's cache, and an output that cannot be encoded would fail after later tasks had seen its task's changes. That was not built.

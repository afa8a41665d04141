# Small tasks and calls since 0.6.0

## The problem

0.7.0 was [measured slower than 0.6.0](the-main-job-at-0.7.md#the-release-candidate): `short-hot` by about 12%, the bank and leases by 7%, and takes by 6 to 51%. Nobody had timed the fixes that followed it.

## How to measure on a crowded machine

All runs here had three virtual EPYC cores of a machine with a load of 30 to 50. **Alternating the builds showed nothing.** The same cold run took 74 s of the nodes' CPU on 0.6.0 and 89 on the new build, and then 116 and 67, since busy neighbours also slow a thread while it runs.

So the builds ran *at the same time* on the same cores, each with three nodes and its own client, and began each workload together. The figures are CPU time from `/proc`, without the compilers. Rates on such cores mean little, and none was measured on a quiet machine.

| µs of the workers for each, in the order run | 0.6.0 | 0.7.0 | Now |
|---|---|---|---|
| A task of `hot`, cold | 3.54, 2.51, 1.51 | 3.66, 2.33, 1.65 | 3.67, 2.28, 1.59 |
| Then warm | 1.16, 1.19, 0.95 | 1.12, 1.21, 0.86 | 1.28, 1.10, **1.22** |
| A transfer, cold | 42.7, 31.7, 25.3 | 45.9, 30.9, 27.5 | **48.5, 35.7, 30.4** |
| Then warm | 23.8, 21.3 | 24.8, 19.8 | 24.6, 21.2 |
| A leased job | 8.6, 8.3, 8.6, 7.8 | 9.9, 8.4, 9.1, 7.7 | 7.5, 6.6, 7.0, 5.9 |

Later only two ran, at a load of over 100. A transfer took 81, 39, 29, 24, 23 and 23 µs on 0.6.0, and **105, 42, 29, 32, 26 and 24** now. A task of `hot` took 2.06, 0.95, 0.74 and 1.09, and **1.96, 0.96, 0.86 and 1.50** now.
So **leases are won back, and `short-hot` and the bank are not.** In the last pair's profiles, compressing entries was 3.7% of `hot` and 2.8% of the bank. The rest of that run of `hot` was dearer in every part, its syncs too, so it probably had smaller batches; why is not known.

The next table counts all threads of the nodes, and then the client's. It is the second round of a fixed number of calls on four threads, just after the store got its fingers.

| µs for each call, or each tuple of a large one | 0.6.0 | 0.7.0 | Now |
|---|--:|--:|--:|
| Write one | 920 + 139 | 1,152 + 181 | 1,064 + 167 |
| Read one | 236 + 58 | 280 + 66 | 286 + 72 |
| Take one | 1,259 + 252 | 1,362 + 264 | 1,281 + 243 |
| Lease and complete one | 1,505 + 334 | 1,622 + 333 | 1,481 + 303 |
| Write one over HTTP | 1,563 | 1,644 | 1,576 |
| Read one over HTTP | 342 | 540 | 498 |
| Take one over HTTP | 1,497 | 2,158 | 2,167 |
| Take 500 | 2.9 + 0.7 | 3.3 + 0.9 | 2.8 + 0.7 |
| Lease and complete 500 | 7.5 + 1.8 | 8.1 + 1.9 | 6.5 + 1.7 |
| Write 5,000 over HTTP | 2.5 | 2.8 | 2.0 |
| Take 500 over HTTP | 5.7 | 5.8 | 6.5 |
| Move an expired row | | 4.0 | 4.4 |

In the first round, a take over HTTP cost 3,689, 3,825 and 3,728 µs, and a read 1,445, 1,605 and 1,620. So those gaps may be the compiler's progress. All of `bench verbs`, with its commands, took 80, 81 and 82 s of the nodes and 107, 112 and 118 s of the clients.

## Why 0.7.0 was slower

No one change was found, and none was sought by bisection. In the profiles a warm task of 0.7.0 takes the same path as one of 0.6.0.

- **Leases** gained several streams and lookups of a type's name for each completion, on both sides.
- **A single call** pays for more chores in each batch, none over 1%. The meter of stolen time adds 2 to 3% of a node's CPU at such a load.
- **`short-hot` and the bank** last only seconds, and a node needs about 20 s of the optimizing compiler before its batches are fast. That 0.7.0's longer warm-up explains their loss is a guess: warm they are alike, but single runs differ by as much as the loss.

## What changed

**A finger in each tree.** A quarter of a lease's time was searching pages, though takes, completions and deltas all go through keys in order. A removal searched twice, and a put once more after each read. The store now remembers the last leaf with the bounds of its keys (`Finger`), and changes a leaf directly unless it must split or join.

| ns, best of 25 rounds, in three processes each | Before | With fingers |
|---|---|---|
| Read, remove and put elsewhere, in order | 445, 420, 451 | 256, 225, 237 |
| A follower, for each random write of its leader | 103, 93, 95 | 61, 57, 62 |
| Read and write a random one of 8,000 rows | 154, 118, 131 | 140, 133, 145 |
| Insert at random | 556, 483, 552 | 540, 510, 550 |

At first a fork dropped the fingers. A batch of takes changes nothing until it has searched, so it had none when it needed them most. A finger is one immutable object, since many threads may read a store that no longer changes.

**Completions** use loops, and the index of leases a comparator that is written out. They were not timed apart from the fingers.

**A search keeps its field's getter.** Making that method handle was 2 to 4% of a read at a key. The gain was not timed.

**Timetables and maps,** in ms of CPU:

| | 0.7.0 | Before | Now |
|---|--:|--:|--:|
| Reading a million calls, every value quoted | 410 | 1,310 | 650 |
| The same without quotes | 590 | 690 | 710 |
| Reading Utrecht's map, cold and warm | 8,120, 2,040 | 9,940, 2,060 | 8,540, 2,130 |
| The service, for a live message of 40,000 calls | 83 to 148 | 205 to 313 | 140, 152 |

The last row's suspect was `Passes.byStop`, and mending only that gained a tenth. Half of the time was the collector, which [kept every finished message](bugs/ended-threads-hold-their-writes.md). Beside the last two runs, 0.7.0 took 116 and 123.

## Suspects that were innocent

`Partition.weigh` runs only near a full heap, and `TypePlan.takesTriggersOf` only after a pause. All of the memory account in `Partition.charge` is 1.1% of a node under the main job, with `ReplyIndex.bytesFor` too small to show.
A first fetch's extra 19 µs for 400 KB was left as it is.

## The nodes under the main job

On 5 million edges at 15,000 updates a second, no method has over 5% of the workers' time. **Nothing here cut an update's cost measurably.** Searching pages fell from 6.7% to 4.9% of it, and compression now takes 6%.

| Share of the nodes' CPU, without the compilers | % |
|---|--:|
| The rules | 24 |
| Patches, and committing tasks | 6 |
| Making and compressing entries | 6 |
| Followers | 8 |
| Reports and the account | 5 |
| The log, mostly its two syncs | 10 |
| The network's thread | 13 |
| Pushes | 3 |

The optimizing compiler still took as much as the workers after 80 s, mostly for methods that run once a batch: 2 s for `Proposer.proposeIfNeeded` on three nodes.

| Tried and dropped | Result |
|---|---|
| No inlining of the host's, Raft's and the network's methods | 8% less CPU for three cold runs of `hot`, in one pair. |
| The same with the partition's, under the main job | The compiler took 77 s against 75, and the workers 85 against 85. Both clusters were overloaded. |
| Dropping only the longest scratch arrays when a thread keeps too many ("Drop all scratch arrays at once again" undoes it) | They stayed 14 to 15% of all that is allocated. On a heap of 3 GB the arrays in use are more than the limit. |

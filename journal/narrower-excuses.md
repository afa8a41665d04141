# Tests that excused too much

A list of earlier bugs, and a second reader, named fault tests that had been loosened. A model that had written none of them read each again.
To show that a test now sees more, a fault was planted in the product, or the old checker put back, and then taken out again.

## The simulator

| Excuse | Now | Shown by |
|---|---|---|
| Any parked task | A workload must give a cause. The fixed ones give none. A random program's failure names its trigger, and only a revision from before the tiers may fail over tiers. A user's own program is not judged. | An engine that throws at some tasks: 0 of 60 seeds failed before, 20 now. |
| A mirror's miss that is `FULL` | Never excused. | 0 of 60, now 18. |
| One that is `EXPIRED` | Only if a replica has refused that version as dropped. Whether it dropped it too soon is still not judged. | 0 of 60, now 18. |
| One that is `BUSY` or `UNAVAILABLE` | Only once the timeout has passed since the view before appeared. | A miss that gives up at once: 0 of 60, now 11. |
| Replicas' pages may name any revision | Only a replica that got that very version with an image may differ, and only upwards. | 0 of 60, now 44. |
| `removeOverwritten` removed any node that had left | Only one that got an earlier folder after it was asked to leave. | `OperatorTest`, which fails with the old operator in all three cases. |
| `drainReturners` repeated any drain | Only for a node that left the map and joined anew. | The same. |
| `restartStranded` restarted any node whose seeds had left | Not a member with a map on its disk. For the others, the manual asks that of an operator. | The same. |
| `Overwrites` never judged a row that had gone back late | It is judged as usual until a take of its type has been given up, and afterwards against the writes that follow its return. | `OverwritesTest`. |
| `LateReturns` added up cuts that overlap | They count once. It still takes a second's cut from any node, and any given-up take of the type. | `LateReturnsTest`. |

The trace does not say in what state a task was parked, so the reference interpreter cannot fail it again. Hence the list of causes.

Of 12,500 fresh seeds, 3,000 of which leaned to members and 1,500 to tiers, none failed a narrowed check. One found [a lost write](bugs/new-life-undoes-write.md).
`removeOverwritten` and `restartStranded` were needed in none.

## `LostMachineTest`: chance

A seed also draws the speeds of links and disks. Over 16 seeds the slowest run with no fault took 144 to 570 ms, and with one 476 to 1,082; the second follows the first.
With the old test's speeds it was 673 to 997 ms in 36 histories, and never as long as a run and a given-up link together. So the bound of 1 s stood at the edge of ordinary histories.

It now runs on three seeds with quick links. It keeps the second, and also allows only 600 ms more than a run with no fault; 72 losses took 268 to 487 more.
With overdue beats ignored, all three fail. The wide mesh has three seeds too.

## Other tests

| Test | Verdict |
|---|---|
| `GreedyReadersTest` | It now checks that each row's events come without a gap, up to the expiry. A planted gap passed until it also read one whole round first, since the expiry often comes at once. |
| `BusyFixtureTest` | Its churn now lasts from before the backup until after it, and the copy must be a state from in between. That part runs in every build. No fault was planted. |
| Meridian's `RoomTest` | Its repeat on 64 partitions already had doors, which it now asserts. The flood of drafts is back, and fails if drafts may take all the room. |
| `LeasesTest` | A completion waits through a plain drain again. It fails if the lease is not kept meanwhile. |
| `OverloadTest` | Left. A follower that frees room is progress, and it demands the warning at every stretch without any. |
| `AcceptedLossTest` | The 100 ms are for a version that is made at that moment. Every node must now have the new space before them. One case had come to compare only a revision, and compares the whole spec again. |
| `OldBytesTest` | One case changed with the merge's meaning, and the old one stands beside it with its new result. Some counted parked tasks, and now name the tuples. |
| `ProgramsTest` | Loosened once, and made as strict again since. |
| `CsvTest`, `ControlMachineTest`, `RepeatsTest` | Not weaker: a message still names its line, a missing jar is now an error, and a helper was split. |
| `PoolTest` | Its new case fails without the spare thread, and also if that serves the space that holds the others. |
| A stale `askedAt` | `TuplesAwayTest.aSecondPauseWaitsForATakeThatCameAfterTheFirst` fails if the first pause's mark is kept. It passes without the call in every batch that was meant as the fix, since the question before each pause renews the mark too. |
| `BadRuleTest`, `GreedyTaskTest` | They share `SmallCluster`. |

## A stricter count of attempts, not kept

In a bag that is leased in order, `RetriedJobs` demands that a key's oldest job in a batch uses up its attempt. A draft demanded the same of each job whose elders in the batch had been completed.
One of 2,500 fresh seeds then failed: a job came twice as its first attempt. [The draft was right](bugs/lease-behind-completed-is-no-attempt.md), and the check came back with the fix.

# Repartitioning: a seal, a last version and an heir

**This is left out of 0.7.0.** It was on a branch `repartition`, which was never merged or kept, so **its code is gone,** with the tests and tools that are named here. It worked end to end, but [its checks were not finished](#state) in time.

## The problem

In a trial as a payments platform, more partitions took a backup, a drop and a restore. That lost 23,611 acknowledged payments, because the writers ran on.
The aim was that clients only wait, for under 2 s with a bank of 1 GB at 5,000 transfers a second.

## The design

1. The control group makes a hidden *heir*, at the space's revision and with its history of programs.
2. The command fills it as a [standby](warm-standby.md) is filled, straight from the differences between versions, until a round takes under 500 ms or gains no more.
3. Each old partition logs a *seal*. From then on it changes nothing for clients and tells them nothing new. Stored replies are still given, and open handovers and drains' batches still end.
4. The command asks for a fresh version, twice, and copies the second. It also copies the *estate*: leases, watches, unread events, drains' numbers, and the replies to calls without a key.
5. One entry of the control group drops the old space and gives the heir its name, provided that the old one has had no further revision.

So a revision is the only rival of step 5, and the only thing that ends a seal. A deploy, a fence, the command's own time limit and the control group's 10 s all abandon in that one way.

## Options

Only the bold ones were built.

| Question | Option | Why not, or why |
|---|---|---|
| How to get a last state | Hold, drain, empty the inboxes, and read the live state. This was the plan. | A hold can fall in the middle of a run, so runs need a stage before it. It needs a second reader too. |
| | **Seal, and copy an ordinary version** | A version that is cut after all seals has all that anybody was told. What the old space does later is never seen, and the heir does it again. Runs and tiers need nothing. |
| Who settles a call in doubt | The old partitions stay as stubs for 16 minutes. This was the plan. | Status, placement, tokens, drops and a second repartition would all have to know of them. |
| | **The heir, from bequeathed replies** | They are stored as replies under idempotency keys, so they expire and move with no new code. |
| Where clients follow | In the router, by an answer `Moved` | A request for one old partition is for several new ones, and only the program can split it. |
| | **Around whole calls** | `Refused` already means "never applied". `Partitions` makes every doubt definite, and `CallContext.following` repeats the call. Only writes and removals without a key need more: `Relay` keeps their order. |
| Kafka | Take over as after a restore, and number batches afresh | It needs a restart of each lane. |
| | **Keep the first space's identity, and go on with the numbers** | No batch is open at the switch, so a partition's number can pass to its namesake. |

## Traps

- **A tuple that is on its way is in a version, and its watch's event is not.** So a free-running space starts no task under the seal, and only the second version is copied.
- **An await that began before the seal** could hear "finished" of work that the heir has yet to do. The seal refuses those that wait.
- **A drain's holder that is far behind** could begin a batch under a used number, which the true holder would consume unsent. So every new partition starts above all old numbers.
- **To drop the heir is no safe way to give up,** since it may just have taken the name. The command revises the old space instead.
- **A missing reply proves nothing to a process that slept** until the reply expired. After ten minutes the call stays unknown.
- **A token can be newer than its reader's map.** I had thought only of old tokens at new clients. 18 of the first 120 seeds failed so.
- The first seal made a drain without an open batch wait. A holder that waits for all its partitions then never finished the others, and 2 of those seeds gave up. It now answers "none".
- **A drain's wait took up the higher number by itself,** so `kafka out` met a batch of which Kafka knew nothing, and stopped. Only a real broker showed that, since the simulator's holder did not wait.
- **An accepted loss of the control group makes both spaces' revisions leap alike.** That ends the seals, so the heir must name the old revision, and not compare its own.
- **A seal without an heir would last for good,** as `BadCallsTest` showed with random requests. A partition now seals only if its node's map has the heir.
- The plan feared that a repeated `meridian load` would wipe the space. Its label only exists during a load, which the new revision stops, so this is as after a restore.
- **An accepted loss of a partition can take its seal with it.** It then acknowledges writes, and a command that was only slow switches to a copy without them. A loss in the heir leaves gaps in the copy instead.
  To seal again after the loss would rest on the survivor's map, which may be old, and would not cover the heir. So no loss of either is accepted while an heir exists. The command cannot get on without that partition, so the heir soon goes.
  My first guard looked for heirs in `ClusterMap.specs`, which hides them, and the test lost its write.
- **A restore's share of the room was not enough.** Each replica may grow by all that is free, and an heir's partitions all grow at once. In a small heap the live space was refused writes. Now each gets its part.
- **A round was timed by its reading.** Eight parts could still be on their way, so clients were sealed out for a copy that was being refused. A round now ends when the heir has saved it.

Somebody who had not written it tried it on real processes. Four of the five finds are mended:

- **The parts of a shared scan were ranges of partitions,** so two parts on either side of a switch gave 791 rows, 573 of them distinct, of 1,000. To refuse the later part would help only within one handle.
  Parts now go by the space's first count. With another count each reads the whole space, which is the price.
- **Meridian took the space's id for its lasting name,** so its Kafka readers would have stopped. It now uses `SpaceInfo.firstId`.
- **Meridian's services kept asking for the old space's room,** and refused all traffic that grows the index.
- **32 jumps of a billion versions passed for an accepted loss.** The jump is now a tenth of that, so it takes some 300.

## Measured

`tools/backup/Pause.java`, with three nodes of 3.5 GB on seven shared cores, at the lowest priority on a busy machine. The bank had 5,000 transfers a second, half of them under idempotency keys. Each line is one run.

| Bank | Partitions | The whole command | The longest write | Without a repartition |
|---|---|--:|--:|--:|
| 92 MB | 12 to 48 | 12 s | 1,031 ms | 70 ms |
| 92 MB | 48 to 4 | 14 s | 569 ms | |
| 1,032 MB | 12 to 48 | under 59 s | 411 ms | 62 ms |
| 1,032 MB | 48 to 4 | 40 s | 443 ms | |

No write failed, each transfer had one receipt, and the money added up. The machine was twice as busy during the small bank's runs.

## State

No way to lose or double is known. It was left out because it changes the path of every call, an outside trial made five finds in twenty minutes, and the machine was too busy to finish the checks below.

| Check | Result |
|---|---|
| The simulator's 1,882 tests, and those of core, client, wire, backup, connectors and architecture | They passed before the mends for losses, room, rounds and the trial's finds, and were not run again. |
| `RepartitionEdgesTest` | Each case passed. Those of the second sealed version, a lost pin, an accepted loss, a full node and many jumps were seen to fail without their code. Others have a cut-off taker, indexes and expiring rows. |
| `RepartitionStormTest`: three repartitions a seed, with a kill, a cut or a deploy at a drawn step, under clients of every kind | 1,000 seeds passed before those mends, and 143 fresh ones after them. None failed. |
| The simulator's general storms | A run of 300 was stopped without a verdict. Their checkers hold a space by its id, so they deal no repartition. |
| The node's tests | 71 classes ran, and three failed. See below. |
| Meridian's tests | 21 classes of 104 ran. One case of `HandmadeTuplesTest` ran out of its 180 s. |
| The outside trial, on real processes | 57 switches under load, with the command, clients and nodes killed or paused: nothing was lost, doubled, stale or out of order. Meridian was exact for 4,756 pairs across four switches. It did not try Kafka, regional services, a standby or more than three nodes. |
| `tools/kafka/run.py --faults repartition`, with a real broker | It passed before the mends. |

Those tests ran at a load of about 150 on 32 cores. No failure was compared with the main branch, so the load is only a guess at their cause.

- **In `GreedyReadersTest` the node of 220 MB died** under a crowd of large HTTP reads, and its log was not kept. Those reads pass through `CallContext.following`, so look at this first.
- `FullHeapTest` expected a refusal that names the small follower, and got the small node's own, as if that had become the leader.
- `AccessTest`'s new case of named tokens passed alone, and used another case's token name. It has been renamed since, and not run again.

Never run:

- `ManualTest`, and the formatter and linters since the mends.
- The audit's fault `repartition`, and `FeedPlacesTest.aFeedGoesOnAfterARepartition`, which has not even been compiled.
- A measurement of what the branch costs the main job. By reading, each write call takes a place in a locked set, each call has a few more futures, and a mirror's hit has nothing new.

Still open:

- A taker without a key that is cut off across the switch cannot confirm its tuples later, since the client does not keep the take's id. An operator can return them.
- A keyed lease that is repeated after a switch comes under a second text. Once it is completed under one, the same completion under the other gets 404.
- A failed attempt can say "the space has been dropped", and mean the copy.
- Meridian's growing traffic after a switch has no test, and was only tried by hand.

# Six failed seeds of 0.5.0

A model traced these on commit 5fdb6f22, where `sim/run --seed N` replays them. Four are bugs of the product, and two come from the simulator's clocks.

| Seed | Symptom | Cause | State |
|---|---|---|---|
| 731452794 | A node crashes | A deposed coordinator takes up one of its successor's phases | [Mended](bugs/deposed-coordinator-crashes.md) |
| 500009542 | A follower keeps a dead leader | It waits five times the promise of an idle link | [Mended](bugs/follower-keeps-dead-leader.md) |
| 731444328 | A run stalls beside a slow disk | No node takes a lead in its first 5 s | [Mended](bugs/nobody-relieves-slow-leader.md) |
| 731406229 | A taken tuple goes back late | [A full queue refuses its withdrawal](bugs/busy-partition-refuses-withdrawal.md) | Mended |
| 731475088, 731477818 | "No progress" | A fast clock keeps moving leads, and the checker needs 15 s without a move | Mended, in the simulator |

Everything here was seen in the simulator only. Each trial below was made on its own seed. The table's links lead to the fixes that were kept, and to their tests.

## How to try a fix on a seed

Any change moves a seed, so a pass after a fix proves nothing. With the withdrawal's fix in from the start, 500022401 passes, but its storm is another from 4.74 s on, three seconds before the bug.

So each seed first got print statements that draw no dice and read no node's clock, and its story was checked to be the same line for line. Then the fix was switched on at a simulated time after the trouble had begun.

## 731452794: a deposed coordinator crashes its node

**What happened.** The space has three tiers. From 1.27 s node 1 could hear the others but not reach them. Node 2 took over partition 0 at 1.68 s and went on with the runs. Node 1 still thought that it led, with tiers 0 and 1 both about to begin run 6. At 2.05 s it got a late report from partition 3, which said that tier 1 was in run 6. It entered that phase, and threw "a space cannot go from…", between two equal standings.

**Cause.** `Tracker.receive` accepts a later tier's phase if `ours.isJustBefore(theirs)`. That is meant for a new coordinator, since a tier is told to begin before that is logged. It does not ask whether the tier before has begun that run. A deposed coordinator can thus put tier 1 ahead of tier 0, which `Coordinator.check` forbids.

The check skips a standing that is the same object as before, but `Announcer.withoutTorn` had made a copy. Its set of torn versions held -1, which stands for "none" in `Cuts`. `Announcer.judge` never removes that, because it matches `Ending.NONE`.

**How sure.** Certain: the report, the phase and the -1 were printed. The entry with the wrong phase had not committed. No loss or wrong answer was seen.

**Trial.** In `Tracker.receive`, also demand that `theirs.nextRun()` is at most that of the tier before. With that the story is the same up to the crash, and the seed passes. Keep -1 out of the torn versions too. Comparing by value in `check` also passes the seed, but leaves the coordinator acting on an impossible standing.

## 500009542: a follower keeps a dead leader

**What happened.** Node 5 joined at 12.38 s. Node 4 shared no group with it, and so promised it a beat within 1,500 ms. At 12.44 s node 5 became its follower in a new space, and at 12.54 s node 4 lost power, before its next tick. Node 5's patience was 5 × 1,500 = 7,500 ms, where the other nodes noticed after 1.6 s. A replica gives no vote while it has a leader, so the group elected nobody. Node 5's clock ran at 0.83, but a true one would have missed the 5 s too.

**Cause.** `Rhythm.patienceMillis` multiplies the peer's last promise by `silentBeats`, also when a group has since come to depend on the link. The promise falls only with the peer's next beat. `Link.expectBeatSooner` lowers it earlier, but only if `Rhythm.beatsOnDemand`, which excludes small clusters and small heaps.

**How sure.** Certain: the promise and the patience were printed at each tick. From the default constants, the wait would be 1 s for a node with up to 13 links, 5 s with over 52, and 12.5 s among more than 80 nodes with heaps under 128 MB. The machine must fall silent within about 200 ms of first sharing a group, or 500 ms in the last case.

**Trial.** For a peer that a group needs, wait for the promised beat once, and count the other missed beats at the prompt rate. Switched on at 12.6 s, though for all peers, that has node 5 notice at 16.0 s. The run takes 3.5 s, and the seed passes.

## 731444328: nobody relieves a slow leader

**What happened.** All nodes restarted at about 4.4 s. At 5.15 s node 3 got a slow disk and lost its link to node 4. It led a partition on nodes 3, 4 and 1, so each commit now needed its disk. At 6.41 s it found itself slow. Seven times it looked for a successor and found none. It began to hand over at 9.91 s, too late for a run that was due at 10.15 s.

**Cause.** `Checkup.examine` announces `takesLeads` only after `LOADING_MILLIS`, which is 5 s, whether or not anything is left to load. `Leads.shed` makes an exception for a follower that limps far less, but none for one that is well and has just started.

**How sure.** Certain: node 1's vitals were printed at each attempt. They showed syncs of 4 ms, and `takesLeads` turned true once its 5 s were over. The stall is bounded by that time and a handover.

**Trial.** From 6 s on, `shed` accepted any follower that does not limp. Node 1 then leads at 6.85 s, the run takes 1.7 s, and the seed passes. But that would also hand leads to busy nodes.

## 731406229: the same bug as 500022401

**What happened.** A take was served at 0.89 s, and withdrawn. From 0.91 s the partition's queue held at least 676 bytes, against a limit of 578. From 1.09 s, 36 withdrawals met that full queue, and the handover lapsed at 3.74 s.

**Cause.** `Calls.add` kept spare room only for `EndHandover`.

**How sure.** The fix's changes to `Calls.java` and `Sessions.java` alone mend both seeds, when switched on in the midst of the refusals:

| Seed | Refused from | Fix on at | Withdrawal admitted | Result |
|---|---|---|---|---|
| 731406229 | 1.09 s | 1.5 s | 1.54 s | No lapse; passes |
| 500022401 | 7.86 s | 8.5 s | 8.52 s | No lapse; passes |

**Not traced.** One withdrawal did get in, at 0.90 s. Why neither its reply nor the take's led the client to end the handover was not followed up. A reset connection would explain it.

**Test.** `HandoversTest.aFullQueueRefusesNothingThatSettlesATake`, which exists.

## 731475088 and 731477818: the checker never gets its quiet 15 s

**What happened.** Both fail with "no progress in reading the first trace", but neither space was stuck. In each, all three awaits after the storm said "finished" within 60 ms.

`Trial.readEnding` sleeps 15 s for timers, reads the state, and starts again if any partition's term has changed. The limit of 60 s allows three attempts, and leads moved in each. The first moves were the storm's aftermath. The later ones came from a node that wrongly found its round trips slow, shed its leads, recovered and got them back.

**Cause.** `Link.sendBeat` echoes the peer's clock, advanced by the time that has passed on its own. So a node whose clock gains counts that gain as part of the round trip, and `Comparison.links` calls it slow. Its peers measure negative round trips. The two clocks gained for different reasons:

- **731475088.** Node 2's clock ran at 1.37, which healing does not undo. It measured round trips of up to 44 ms where the others saw at most 9, and relapsed at 22 s and 53 s.
- **731477818.** Node 5's rate was 1, but `SimProcess.nanos` moves a process's clock at each reading by a worker, here by 188 µs, while the world's time stands still. As the checker read the 34 partitions, that clock gained 588 ms in one second, and the node relapsed at 40 s.

[The guarantees](../docs/guarantees.md) assume rates within 1%, which makes an error of 0.5 ms at the default beat, against a threshold of over 20 ms.

**How sure.** Sure. Both seeds pass if the limit is raised, at their fifth attempts. Both pass within the limit if round trips are not judged after the storm. And each passes if its own source of gain ends after the storm. The second seed's "last setback", that node 4 does not answer, misleads: it is from a read that the checker gives only 150 ms.

**Fix.** Clocks run true, and a reading costs 1 µs, while the checker reads the end of a workload with timers. The limit and the checker are as they were.
Making them true from the healing on would have been simpler, but the cuts and lasting faults that follow would then never meet a skewed clock.

**Test.** `SkewedClocksTest` gives one node of a calm cluster another rate. Within 1% no lead may move for a minute. At 0.7, 1.37 and 3, every run must still finish within 2 s.

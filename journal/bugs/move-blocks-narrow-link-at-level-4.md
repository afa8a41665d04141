# At level 4, a move blocks a narrow link, and another space's run waits

**Open.** It is the known gap that [level 4 cannot notice such a link](../a-link-must-deliver.md), with a trigger that needs no large write.

**Who found it.** The simulator, in a campaign of fresh seeds.

**How it showed.** In seed 1300004708 at 38482978, a run took over 5 s beside a low disk at node 2 and a narrow link from node 4 to node 1.

**Cause.** The seed starts at level 4 and never finalizes.

| Time, s | Event |
|--:|---|
| 13.61 | Both faults begin. The next run takes 0.2 s, since its frames are small. |
| 13.96 | Node 2 withdraws. A replica of another space is then to move from it to node 1, and node 4 leads that partition. |
| 14.23 | The failing run begins. Node 4 leads one of its partitions, and node 1 leads partition 0. |
| 14.27 | Node 4 sends node 1 a piece of the image, in a frame of 3,595 bytes. That stalls the one connection which carries all its messages to node 1. |

Beats travel the other way and still pass. Below level 5 they carry no receipt (`Links.frameOf`), so `Delivery` never fails the link, and nobody seeks a detour.

**Trials on that seed.** Each has the same history up to the faults.

| Change | The run |
|---|---|
| None, but a limit of 60 s | 13.4 s. It ended only when node 4 lost its leads; the link was never noticed. |
| No low disk, or no narrow link | Every run takes under 0.4 s. |
| Beats carry receipts from the faults on | 1.6 s. Node 4 gives the link up at 15.35 s, and the seed passes. |

**What would mend it.** Finalizing does, for a cluster that is still sound. The last trial is no fix, since 0.4.0 cannot read a receipt.
A node could send receipts to just those peers whose session shows a later release (`Speaks.ofSession`), and likewise the trial frames of `Links.tryLargeFrames`.
That would leave only links with a node of 0.4.0, but it breaks the rule that nothing new is written before finalizing, which `LevelAudit` enforces. It has not been tried.

`Endurance` draws narrow links at level 4 too, so other fresh seeds can fail in this way. Look for `firstLevel=level 4` in a replay's first line, with no "finalizes" after it.

**Also seen.** At 15.99 s the sound node 5 called itself slow and handed over two leads, 2.9 s after a cut of 3 s had healed. It does so without the narrow link too, and runs then take 0.2 s, so it is not the cause.
The likely reason is that `RoundTrips` still held the beats which the cut had delayed. That was not confirmed.

**Test.** `NarrowLinkTest.knownIssueAtLevel4AMoveOverSuchALinkStallsAnotherSpacesRuns` starts the move with a drain. Its run finishes within 5 s at level 5, and at level 4 without the drain.

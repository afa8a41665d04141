# An upgrade that can turn back

## The problem

A change of revision was one-way. The coordinator paused on reports of any age, a pause was the later of two phases for good, and nodes kept only the newest program.
So a change that could not finish [stopped every partition](bugs/pause-stops-healthy-partitions.md), [kept its hold](bugs/hold-outlasts-control-group.md),
[could not be replaced](bugs/unloadable-program-stays.md), and [did not survive a restart](bugs/restart-in-pause-stops-writes.md).

## The design

A change that cannot finish leaves the old revision working, and can be replaced.

| Step | Now |
|---|---|
| Before a pause | Reports say which revision each leader has loaded, and the coordinator waits for all, and [for earlier takes](bugs/slow-reader-and-deploy-stop-rules.md). In a free-running space it then asks a numbered question, as `await` does. |
| A drain that does not end | It is called off after 4 s, and the next may take twice as long, [while all partitions answer](bugs/call-offs-double.md). A phase counts its call-offs, so the later phase wins and no report of an earlier pause counts. |
| A hold | The deploy gives each partition a sign of life, and seals the hold at all before it is saved. A partition lets an unsealed hold lapse by itself and logs that, so that deploy can never be saved. Partition 0 then ends the pause too. |
| A restart | A partition stores the spec of the revision that it runs. Its node keeps that jar, and loads it beside the newest. A load that fails is tried again four times, and without end if the space runs that revision. |
| A program that does not load | Before it is saved, up to eight of the space's nodes try it, and [all of them](bugs/untried-node-freezes-held-space.md) before a hold. If it fails only later, the next deploy has partition 0 promise never to enter it, goes back to the program that runs, and is judged against that. |

## What was considered

| Option | Verdict |
|---|---|
| Only the question | It misses a majority that is lost in mid-drain. |
| Let each partition end a pause by itself | Its report of being quiet may already have let the others switch. |
| Let a hold simply time out | The deploy may have been saved, with nobody yet told. Hence the seal. |
| Skip the judgement when the present program does not load | Right for going back to the program that runs, and for no other. |
| Keep the running spec in the map | The control group does not know which revision runs, and may be down. |
| Call off a drain in runs | What holds it up would hold up the run too. |

## Cost

- A free-running upgrade takes one more trip through the tree, and waits for the slowest leader's load. A drain of over 4 s is repeated.
- A deploy loads the program once more on the nodes. One that needs a hold logs one more entry at each partition.
- Every message between partitions has one more byte, as has each report. A partition has up to three more small rows, one of them the size of the program's layout.
- Time was not measured.

## What remains

These are the windows of a two-phase commit.

- If partition 0 loses its majority during a drain or a hold, tasks wait for it. Writes go on.
- If the control group loses its majority between the seal and the deploy's entry, or a saved program then fails to load, the hold stays until the group is back or the program is replaced.
- A program that the space has run, and that no node can load any longer, [is judged without a hold](bugs/unloadable-program-rekeys-unjudged.md). Its successor cannot change a merge or add tiers.
- Data of 0.3.0 that was stopped in the middle of an upgrade has no stored spec, and starts no task until that upgrade ends.

# While partition 0 regrouped, the others stayed in the deploy's hold

**Found by** two models, whose unrelated drafts each made `FullSpaceTest.ofTwoNewMerges…` fail.

**How it showed.** Ten seconds after a deploy of a merge had been saved, a take got "a deploy is checking the stored tuples". On unchanged code, 14 of 48 seeds of that test failed so.
The second deploy played no part: its space only has the less patient caller.

**Cause.** A leader that regroups skipped its whole part in the tree of phases. So partition 0 logged the new revision, and told nobody until its own bag was done.
The others took no write meanwhile, even with nothing to regroup, and began their own regrouping only then. Had partition 0 lacked room, they would have waited with it.

**Fix.** In a free-running space, a regrouping leader passes its phase down once that has committed. It still reports nothing. All 48 seeds pass, with the test unchanged.
The others then run beside a partition that regroups, as they already did whenever that was not partition 0.

**Cost.** None known.

**Left as it was.** In runs a probe also opens a stage, and a new revision needs new openings, which depend on partition 0's report. There the others still wait for its regrouping.

**Test.** `FullSpaceTest.otherPartitionsLeaveTheHoldWhilePartitionZeroRegroups` failed without the fix.

# The floor at level 7

**Problem.** Fixes after 0.7.0 need level 8, and a build writes two levels. So level 7 became the floor, and 36 of its 38 gates went, with the code for the time before them.
The other two guard Meridian's rules and its services' greeting, and moved to level 8.

**Traps.** Deleting a gate is not always enough.

- Raising the level from 6 to 7 also marked the tokens of spaces that had been dropped. That hung on the `finalize` request, which an upgrade with a stop no longer sends for this step. It is now part of the entry that commits the floor.
- A continuous backup's files named "the newest level". With level 8 open, 0.7.0 would have refused the files of a cluster that can still go back to it.
- What level 6 *stored* must still be read: handovers that keep no doubts (`Returns`), and rollbacks with no answer about newer fields. Only their writers went.

**Tests that went,** since no cluster can be at level 6 any more: `RefusalCodeTest`, `GuardsBeforeFinalizeTest`, and one case each, about the time before `finalize`, of `PracticeTest`, `BurstsTest`, `ContinuousBackupTest`,
`GuardedBagsTest`, `OlderWritersTest`, `RestoreTest`, `KeptFieldsTest`, `LateReturnsAcrossDeploysTest` and `TurningRoundTest`. Tests that ran at levels 6 and 7 now run at 7 and 8.
The upgrade with a stop now starts from 0.6.0, and the roll from 0.7.0.

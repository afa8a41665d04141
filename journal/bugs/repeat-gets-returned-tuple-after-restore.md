# After a restore, a repeated take got a tuple that an operator had returned

**Found** by two outside testers of 0.7.0, both models; the second called it `restored-repeat-gets-returned-tuple`. **Kind:** a tuple was consumed twice.
Keyed takes were in doubt in a backup, which was restored into another count of partitions. After "return all", other workers and the takes' repeats both got the tuples. The other way round, a repeat's confirmation missed the list, so a later "return all" doubled them.

**Cause.** Such a restore puts a take's reply at its key's home, and each tuple in doubt at its own key. Both a return and a confirmation looked for the other half only in their own partition.

**Fix.** In a restored space, a return first takes its tuples out of the replies at their homes (`Disowning`). A repeat under a key that has moved confirms what it got at every partition. [Late returns](../late-returns.md#one-owner-after-a-restore) has the options. Both requests are new, so this waits for `cluster finalize`.

**Tests.** `TuplesInDoubtTest.afterARestoreIntoAnotherCountEitherTheRepeatOrTheOperatorHasATuple` failed in all four cases, and `DoubtStormTest` in three of its eight seeds. With the fix, 60 seeds passed.

**Cost.** In a restored space, a return reads the list once more, and needs the homes of its takes. Such a repeat costs a commit at each partition.

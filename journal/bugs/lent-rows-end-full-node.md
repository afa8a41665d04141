# A rule that cleared out a table ended its nodes

- **Found by** a test of another fix, `OtherPartitionsRoomTest`, and then shown on real processes.
- **How it showed.** Three nodes of 128 MB held 60 MB of rows. One write of 3,000 triggers, each to remove a row on another partition, ended two of them.
- **Cause.** A round took thousands of tasks, whatever their rows weighed. An owner stores and logs what it lends, and cannot refuse, so most of the table was copied several times at once.
- **Fix.** `LoanSizes` learns what each rule's tasks are lent. A node's rounds together aim at a 64th of its heap, and each may have 32 KiB or one task.
- **Considered.** A lower limit at the owner. It cannot tell one task from many, and a task that alone is denied its rows is parked.
- **What failed on the way.** With rounds forced down to a few tasks, one simulated storm in 300 ended a node. The cut had parted an escort from followers that named no key, so their round asked nobody. Size no longer parts them, and a round without keys gets an empty loan at home. `CampaignTest` met the same crash.
- **Cost.** A new leader's first few rounds are small, and large rows take more rounds.
- **Test.** `LargeLoansTest`.
- **Left.** The estimate does not foresee rows far larger than the last ones (`LargeLoansTest.knownIssue…`). Owners that put off grants while memory is short would cover that. [Tasks that share keys](shared-loans-end-full-node.md) and [spaces with many partitions](spread-loans-end-nodes.md) were mended later.

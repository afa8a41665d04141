# Refunds fired before earlier sales while a disk was full

- **Found by** the project's outside check, [in a rehearsal](../rehearsing-the-last-check.md).
- **How it showed.** Eight sales at one key were confirmed as a disk filled. Eight later refunds, which count in the same row, fired before seven of them. The simulator shows the same with full disks under another partition.
- **Cause.** A held task's rule moved to a lane of its own, and every other rule passed it, since any might be what makes room. That also held for a channel that was merely full, and lasted until the rule had caught up.
- **Fix.** A key has one lane. While a task in it is held, the first task of each other rule is tried, and `Overtaking` judges the attempt. It commits if it consumes the older tasks' outputs, if it clears out other keys, or if the rules have no type in common. Otherwise it waits, also if it threw. Strict order returns as soon as the held task has fired.
- **Considered.** Letting nothing pass: a consumer at its producer's key would never run, and `OtherPartitionsRoomTest` has its cures at that key. Letting every removal pass: a cancellation would overtake its order. Merging and splitting the rules' lanes: each hold would cost a pass over all their tasks.
- **Cost.** A rule that shares a type with a held one now waits at that key. If it would have made room in another way, such as by removing rows at that very key or by consuming large triggers from elsewhere, the space waits for its operator, and `await` says so.
- **Limits.** The tasks that still pass are [listed in the manual](../../docs/internals/programs.md#order-at-a-key). Their order can be seen: through the rows that they clear out, or the order of their outputs.
- **Tests.** `OvertakingTest`, and `KeyOrderTest.aTaskThatWaitsForAFullDiskIsNotOvertakenByARuleThatSharesItsRows`. The rehearsal's own case was seen once, and was not run again.

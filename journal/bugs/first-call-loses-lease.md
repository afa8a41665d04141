# Beside long tasks, a lease was lost though its completion came in time

- **Found by** an outside test of the core, by a model. It is [lease-born-expired](lease-born-expired.md) again, past its fix.
- **It showed** with a lease of 2 s from one node's HTTP API, completed after 0.5 s at another, while tasks of 3 s were queued: 404 `expired`.
- **Cause.** A caller without a recent reading of the partition's clock is sent back for one. The call was forgotten, and the next batch ended the lease before its copy came.
  A refusal as busy had the same gap.
- **Fix.** Leases that stood when such a call arrived are noted, and the next batch gives them the grace of any completion that has to wait.
- **Cost.** If the worker dies between the two copies, its tuple returns up to 30 s late.
- **Test.** `LongTasksTest.aCallThatIsSentBackForADateKeepsItsLease` failed without the fix. `aLateCallThatIsSentBackKeepsNothing` guards the other side.

# In runs, a lease passed older jobs that a taker gave back

- **Found by** an outside test of the core, by a model, on real processes.
- **How it showed.** A large HTTP take got jobs 0 to 108 of a `leasedInOrder()` bag, and gave the rest back. A lease at the same moment got job 163.
- **Cause.** In runs a handover held no keys, since the run waits for it. But all waiting takes are served in the batch that admits the run.
- **Fix.** A handover holds the keys of an ordered bag against those takes, which are served as it ends, still before the run.
- **What failed on the way.** At first they waited for the next run. An outside check found that 48 takers at one key then starved, at one take in each run.
- **Cost.** Takes at one key of such a bag go one after another, and their run waits for all.
- **Test.** `LeasesInOrderTest.noLeasePassesATupleThatATakerMayGiveBack`.

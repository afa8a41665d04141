# A run finished without most of the leases that had been released

**Found** by an outside test of the core, by a model. It came with [the bound on expiry](mass-expiry.md).

**It showed** in a space in runs. After a release of 60,000 leases was acknowledged, `await` said finished with 43,616 tasks enabled.

**Cause.** A release only ends the lease. Its tuple returns with those that have run out, and a run took in 16,384 of them.

**Fix.** The bound spares released leases. One that merely ran out has no acknowledgement to honour.

**Cost.** As in 0.3.0, one entry returns all the leases that a partition's workers released since the last run began. In a free-running space, a batch's calls bound them.

**Test.** `MassReleaseTest`. With 17,000 leases it passed without the fix, since a second run ended before its count; it has 80,000.

**Not chosen.** An edit in the inbox for each release would spread the work over entries, but is a new stored case, which backups would have to carry.

# A deploy that added `leasedInOrder()` voided a lease

- **Found by** an outside test of deploys, by a model, on real processes.
- **How it showed.** Job 2 was leased while job 1 was free. After the deploy its completion was called expired, and the job was handed out again.
- **Cause.** `CompletionOrder` took any free older tuple for one that had come back.
- **Fix.** A lease's token says if it was granted without an order (`LeaseMark`), and no order binds such a lease.
- **Considered.** The older tuple's count of deliveries does not tell, since one that reached nobody comes back uncounted. A new field would have had to wait for level 6.
- **Cost.** Such a token has 44 random bits, not 64.
- **Test.** `LeasesInOrderTest.anOrderThatIsDeployedLaterVoidsNoLease`.

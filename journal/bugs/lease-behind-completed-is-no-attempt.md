# A lease that ended behind one that was then completed was no attempt

- **Found by** [a stricter check](../narrower-excuses.md#a-stricter-count-of-attempts-not-kept) in the simulator, on seed 910000201 at f0808ac5.
- **How it showed.** Three jobs of one key were leased together. The second's completion came before the first's, so it waited, and its lease was prolonged. The third ran out meanwhile.
  The first two were completed, and the third came back as its first attempt. It was leased four times where `retry` allows three. The manual says that the oldest lease which ends without a completion counts.
- **Cause.** `Leases.end` decided as a lease ended, and took any older tuple that was not yet completed for one that had failed. Renewing only the older lease did the same.
- **Fix.** A lease that ends while the oldest at its key still stands becomes a term that nobody holds, like a pause. It is judged when the lease before it is completed or ends.
  To 0.5.0 that term is an ordinary lease, which runs out when the older one would have.
- **Considered.** Returning the tuple at once, and charging it at the older one's completion. A rule could have consumed it by then, and the next would be blamed.
- **Cost.** Rules get such a tuple back only once the older lease has ended. Clients could not take it before then anyway. Each lease that ends costs one more lookup.
- **Test.** `LeasesInOrderTest.aLeaseThatEndsBeforeAnOlderOne…`. The simulator's `RetriedJobs` now has the stricter check.

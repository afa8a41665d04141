# A discard that had deleted most tuples was answered as refused

**Found** by an outside tester of 0.7.0, a model. **Kind:** wrong answer. With two of five nodes down, `/in-doubt/all/discard` said `unavailable`, and 26 of 30 tuples were gone.

**Cause.** The call passed on the first failure of any partition, while the others' changes had applied or were under way. Parked tasks had their own code for this.

**Fix.** `CallParts` tallies a call's changes. A failure waits for those that are open, no more set out after that, and the call is refused only if none has applied. A page that found nothing does not count. Tuples in doubt, parked tasks and a connector's batches use it. The last could be sent again in halves while its pieces were still under way.
A deploy that is refused after it has taken the space back to the program that runs now ends as `Unknown`, and says so.

If a call failed between storing a tuple at its new key and striking it off, a repeat after ten minutes stored it again. The new key's partition now keeps a receipt for good.

**Test.** `RefusedCallsTest` tries eight kinds of call while each of five pairs of nodes is down. The two on tuples in doubt failed without the fix.

**Cost.** A failure waits for the call's slowest part.

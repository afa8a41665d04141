# A lease that ended behind one that was then completed was no attempt

- **Found by** [a stricter check](../narrower-excuses.md#a-stricter-count-of-attempts-not-kept) in the simulator, on seed 910000201 at f0808ac5. It is open.
- **How it showed.** Three jobs of one key were leased together. The second's completion came before the first's, so it waited, and its lease was prolonged. The third ran out meanwhile.
  The first two were completed, and the third came back as its first attempt. It was leased four times where `retry` allows three. The manual says that the oldest lease which ends without a completion counts.
- **Cause.** `Leases.end` decides as a lease ends, and `wasBehindAnother` takes any older tuple that is not yet completed for one that has failed. Renewing only the older lease does the same.
- **Not tried.** A fix must put the verdict off until the older leases have ended, or count the attempt and take it back if one of them fails. Either needs a stored mark. The stricter check can be kept only after that.
- **Test.** `LeasesInOrderTest.knownIssue…`.

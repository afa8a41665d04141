# A repeated wait began a version that nobody needed

- **Found by** `LateReturnsAcrossDeploysTest`, before any release.
- **Cause.** A wait that kept its goal still asked the coordinator for a fresh version, and then waited for the earlier of the two. So one more version began, and an unconfirmed take held that one up. The next reader had to wait for both, and ran out of time.
- **Fix.** The coordinator is asked only if it is not on its way to the goal already, as a new one is not.

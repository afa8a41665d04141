# A wait slept on after a merge had made its match

- **Found by** an outside test of the client, by a model, on real processes.
- **How it showed.** A take waited for a count of 3. Writes of 1 and 2 made it, and the take returned 4.5 s later.
- **Cause.** Waiting reads were tested against the arriving tuple, and not against the merge's result.
- **Fix.** `Matcher` shows them the result too. A watch still reports the arrivals.
- **Cost.** One more test for each waiter at a merge.
- **Test.** `WaitForMergeTest`.

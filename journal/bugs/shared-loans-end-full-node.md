# Tasks that shared their keys borrowed a whole table at once

- **Found by** the model that mended [lent rows](lent-rows-end-full-node.md).
- **How it showed.** 3,000 tasks named each of 300 rows of 200 kB ten times. Nodes of 128 MB died.
- **Cause.** Such tasks stayed in one round whatever they borrowed, since its parts would borrow the same rows again.
- **Fix.** `LoanSizes` counts by key, not by task, so a key that is named again costs nothing. Rounds that share keys may pass their share, but together only by a sixteenth of the node's free memory.
- **Considered.** No more than the usual share. A few hot keys that just pass it would then need a round for every few tasks.
- **Cost.** More rounds for hot, large rows on a nearly full node.
- **Test.** The script that showed it passes on real processes. `LargeLoansTest` has such loads, but they also pass without the fix.

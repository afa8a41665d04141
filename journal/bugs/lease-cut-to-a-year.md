# A long lease ended after a year

- **Found by** an outside test of the clients, by a model.
- **It showed** on an embedded node whose clock was advanced by 400 days.
- **Cause.** The partition cut every lease to 365 days without a word, and the client to 3,650.
- **Fix.** Both share one bound of millions of years, which only keeps sums from overflowing.
- **Test.** `LongLeaseTest`.

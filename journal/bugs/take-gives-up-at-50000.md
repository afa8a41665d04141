# A take gave up after 50,000 matches that its record refused

- **Found by** a model that compared the manual with 0.3.0's, and then shown on three real nodes.
- **It showed** with 120,000 tuples that a worker's constructor refused, and one behind them that fitted. The take was `INVALID`.
- **Cause.** A take [names each tuple that it passes over](take-refused-though-one-fits.md), and a call's lists are bounded.
- **Fix.** Past that count the client turns the question round. It pages through a fresh snapshot (`client.Sifting`), and takes by place and hash only what its record has accepted.
  It is `INVALID` only if a whole snapshot had matches and none fitted. If others take those first, it looks again until its time is up, and is then `BUSY`.
- **Weighed.** A cursor for each partition would be smaller, but would miss a tuple that arrives or comes back behind it.
- **Cost.** Such a take reads all its matches, and does so again after each second while it waits. Like any "none", that needs every partition.
- **Test.** `HandoversTest.aTakePassesOverMoreTuplesThanACallCanName`.

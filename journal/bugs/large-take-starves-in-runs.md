# In a space whose runs lasted over 5 s, a large tuple could not be taken over HTTP

- **Found by** an outside test, by a model.
- **It showed** with runs of 12 s. Takes of 2 MB under a key, and of 9 MB without, got 503 when their 100 s were over. Nothing was lost.
- **Cause.** At a run's start the partition said that the tuple needed more room. The next attempt had that room, but was sent back untried after 5 s, and the client then forgot the size.
  So each attempt that met a run's start was too small again.
- **Fix.** `Taking` keeps the size across an attempt that was not tried.
- **Cost.** Such a take has its room set aside for as long as it waits, and still needs one run more than a small one.
- **Test.** `TakesInLongRunsTest.aTupleThatIsLarger…`.

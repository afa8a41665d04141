# A regional service answered a large reach set with 500

- **Found by** an outside test of regional services, by a model.
- **How it showed.** On a map that 0.4.0 loaded, and under traffic, every try failed with `RunMissed`.
- **Cause.** The checks of old zones ask other regions for paths. Those let go of the run, and only lookups knew how to begin again.
- **Fix.** Fetching the rows is now the default. Only an index that was opened as `restartable` raises `RunMissed`.
- **Cost.** None.
- **Test.** `RegionsTest`, in `beginAgainAtALaterRun`.

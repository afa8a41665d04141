# Under traffic, regional services refused every long request

- **Found by** an outside test of regional services, by a model.
- **How it showed.** With five speeds a second, a route through 500 stops got 429 at every try, as did a large batch.
- **Cause.** Other regions let go of a run half a second after the next. The request then began again, and was refused after four attempts.
- **Fix.** The last attempt keeps to its run, and fetches the rows that the others no longer have. So does a lookup for which no later run is agreed within 3 s.
- **Cost.** Such a request wastes three short attempts first.
- **Test.** `RegionsTest`, in `beginAgainAtALaterRun`.
- **On the way.** Holding a run for as long as it is asked about would not do: a route may not need some region for seconds, and a service that is cut off from the cluster would keep the others waiting.

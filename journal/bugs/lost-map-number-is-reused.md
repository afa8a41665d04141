# Services mixed two maps that had one number

- **Found by** an outside test of Meridian's feeds, by a model.
- **How it showed.** An accepted loss took a release back, and the loader of 0.4.0 gave its number to the next map. Regional services that had kept running gave 86 wrong routes in 100.
- **Cause.** A service keeps a map's plan and directory by its number alone. Later loaders skip numbers after a loss, but a move to doors raised the number to a fixed one, which undid the skip.
- **Fix.** `MapNumbers` skips from that fixed number. A service also drops all that it holds when the count of accepted losses changes, which needs no help from the loader.
- **Cost.** After an accepted loss, each service fills its cache again, and is not ready meanwhile.
- **Test.** `MapNumbersTest`, and `LostClusterTest` for the service.

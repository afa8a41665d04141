# After a rebuild, traffic with an idempotency key got 500

- **Found by** an outside test of the operator's tools, by a model.
- **How it showed.** After an accepted loss and `load --replace`, `meridian traffic` failed, while the same rows without a key were taken.
- **Cause.** A request with a key is first translated for each retired map, in case it is a repeat. The damaged map lacked rows.
- **Fix.** `Writer` passes over a retired map that lacks a row which the request needs.
- **Cost.** Such a request applied again if it repeated one from before the loss, until [a later fix](rebuild-repeats-keyed-traffic.md).
- **Test.** `DamagedIndexTest.aMapThatHasLostACellIsBuiltAgainOnlyFromItsFile`.

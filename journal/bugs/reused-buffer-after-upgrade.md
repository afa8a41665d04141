# After an upgrade, a write stored what its list held later

- **Found by** an outside test of the clients, by a model.
- **It showed** when a writer cleared its list or changed an array after each `async().write`. The calls of the first tens of milliseconds were acknowledged, and missing or changed.
- **Cause.** A call that [waits for a program](writes-reordered-after-upgrade.md) was encoded later, from the caller's live objects.
- **Fix.** Such a write or completion copies its tuples before it returns, through their own class's codec. No other call pays for that. An array inside a `Match` or a query's question is still read late.
- **Test.** `CallsAcrossUpgradesTest.aWriteThatWaitsForTheProgramStoresWhatItWasGiven`.

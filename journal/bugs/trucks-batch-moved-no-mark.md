# A Kafka batch with only trucks' roads could apply twice

- **Who found it.** An outside tester of 0.7.0, a model, by reading.
- **How it showed.** In a test, its repeat undid a later row.
- **Cause.** The feed's mark moved only with rows for cells.
- **Fix.** Such a request raises the mark once its rows are saved.
- **Test.** `ProfilesTest.aTopicsBatchOfOnlyTrucksRoadsMovesItsMark`.

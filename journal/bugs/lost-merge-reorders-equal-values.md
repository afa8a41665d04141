# A bag that lost its merge gave equal values in the order of their keys

- **Found by** a check of the engine, by a model.
- **How it showed.** Twenty jobs of one rank were not read oldest first after the deploy.
- **Cause.** Ties go by a row's number, and `Regrouping` draws those key by key.
- **Fix.** If the new program sorts the bag, each regrouped tuple joins an `ArrivalQueue` under its date, and is then numbered again in that order. The queue is stored, so any leader can go on. That needs level 6.
- **Considered.** Numbers that are computed from dates need no queue. But a leader of 0.5.0 that took over would draw them again, and overwrite tuples.
- **Cost.** Such a deploy moves each tuple twice, and holds one more small row for each meanwhile.
- **Open.** A merged tuple has only a date, so those of one millisecond still go by key. So do those of a bag whose index comes in a later deploy, and all before `cluster finalize`.
- **Test.** `RestoredOrderTest.equalValuesAreOldestFirstOnceTheirBagHasLostItsMerge`.

# A trigger whose instant had passed was overtaken at its key

- **Found by** an outside test of the core, by a model. It came with the fix for instants that pass in an outage.
- **How it showed.** A deposit with a past instant arrived, then an untimed statement at its key, then a deposit with an older instant at another key. The statement lacked the first deposit.
- **Cause.** Due timers are sorted by time, and only the first competes with other tasks, by age. The youngest had become the first.
- **Fix.** `DueTimers` lets no newcomer pass a timer once an untimed task at its key, or a waiting write, must follow it.
- **Considered.** An exact index of the due timers by key would take memory for each, after a stall for millions. 4,096 bits of hashes do instead.
- **Cost.** Past instants that arrive on either side of such a task fire in the order of their arrival.
- **Test.** `TimerOrderTest.aPastInstantAndAnUntimedTriggerKeepTheirOrderAtTheirKey`.

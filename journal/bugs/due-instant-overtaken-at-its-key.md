# A trigger whose instant had passed was overtaken at its key

- **Found by** an outside test of the core, by a model. It came with the fix for instants that pass in an outage.
- **How it showed.** A deposit with a past instant arrived, then an untimed statement at its key, then a deposit with an older instant at another key. The statement lacked the first deposit.
- **Cause.** Due timers are sorted by time, and only the first competes with other tasks, by age. The youngest had become the first.
- **Fix.** `DueTimers` lets no newcomer pass a timer once an untimed task at its key, or a waiting write, must follow it.
- **Considered.** An exact index of the due timers by key would take memory for each, after a stall for millions. 4,096 bits of hashes do instead.
- **Cost.** Past instants that arrive on either side of such a task fire in the order of their arrival.
- **Why that stays.** Take the arrivals A (instant 2000), an untimed B and C (instant 1000) at one key. The order at a key puts A before B and B before C, and the instants put C before A.
  No order satisfies both, and A may have fired before C arrived. [The bound](../bounds/overdue-timers.md) is this very case, and mending it would fail the test below.
  Timers at other keys than B's could keep the order of their instants. That needs a queue for each key, and another bound in `Agenda.oldestAge`; it was not tried.
- **Test.** `TimerOrderTest.aPastInstantAndAnUntimedTriggerKeepTheirOrderAtTheirKey`.

# Instants that passed in an outage fired in the order of arrival

- **Found by** a reading of the project's own records, by a model, which then showed it on real processes.
- **How it showed.** The end of a sale was written before its start, and both passed while the node was down. The price stayed at the sale's.
- **Cause.** No instant is due before the leader set its clock, so that a new leader finds no further timers in a run that may have ended. All overdue instants thus had one time, and age broke the tie.
- **Fix.** `Task.compareTimes` breaks it by the instant. The four places that ordered timers each had a comparison of their own, and now share that one.
- **Considered.** Dropping the clamp would let a finished run have more to do.
- **What failed on the way.** The test passed, and then failed once commits took two syncs. Its writes were now still waiting for their run at the outage, so their timers were due on arrival, and skipped the queue that orders timers. `Agenda.addNew` sends them through it.
- **Cost.** None that was measured.
- **Later.** [An overdue `after` timer still went first](overdue-delay-passes-instant.md).
- **Test.** `InstantsTest.instantsThatPassInAnOutageFireInTheirOrder`, with shuffled instants, and rows at the same and at another partition.

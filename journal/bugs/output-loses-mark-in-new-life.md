# A completion's output lost its mark in a new life

- **Found by** the simulator: seed 846125142 of 0.6.0 said "saved, but never committed", and "was merged, but was not on its way".
- **Product or checker?** The product. The operator accepted a loss in that run, but nothing was lost, and the checker was right to expect nothing to be. It is unchanged.
- **Cause.** In runs, a completed lease's outputs travel in a chunk that is marked as written. [A new life](../a-new-life.md) counts every old chunk as an ordinary one of its first run, and did so by dropping the mark.
  The tuple arrived, but as a task's output, so the trace had no write for it.
- **The same mark gives a wrong answer.** A new life [accepts old chunks ahead of the waiting writes](new-life-undoes-write.md) until a round's release has landed. An output in front of that release passed a write that was confirmed before the completion began.
  A bag that keeps the later tuple then kept the earlier one.
- **Wrong guess.** That `Splice` dropped the mark with the dead letters. A print there showed nothing; the constructor of `Chunk` did it.
- **Fix.** A chunk still says that it is a client's after it has stopped counting as deferred. While the run's writes wait, its tuples are filed behind them. That needs level 7, since 0.6.0 looks for such a row only in later tiers.
- **Cost.** In the first tier, one more look into an inbox that is not empty, each time that it has nothing left for the present run.
- **Test.** `NewLifeTest.anOutputOnItsWayStaysAWriteAndFollowsEarlierOnes`. One case failed on the trace, and the other on the order.

# `await` said "finished" while a later tier's timer was due

- **Found by** the model that gave [a run one time](../a-run-has-one-time.md), by reading. Four timings did not show it, and it was not listed.
- **How it showed.** In the simulator, tier 1 was held in a run for seconds. A timer came due, and an `await` began a millisecond later. It finished with a run that lacked the timer's task.
- **Why it had not shown.** A due timer soon makes its partition ask for a run, so a later `await` already gets the run after that. And a fresh read after the `await` starts the run that fires the timer. The test reads the last finished run instead. A first try that seemed to show it had only a slow clock.
- **Cause.** A run's time errs early in a later tier, by a hundredth of the lag and a message's delay, and by all of the lag under a new coordinator. The `await` needed only its own run.
- **Fix.** The coordinator notes each run whose time it is asked for, which happens only if a timer or a lease is in doubt. An `await` of that run then needs the first run that had not begun by the question. A new coordinator doubts all earlier runs, if the program has timers. The call keeps its first goal, so steady timers cannot put it off for ever.
- **Test.** `LaggingTierTest.anAwaitWaitsForATimerThatWasDueJustBeforeIt`.
- **Cost.** Such an `await` takes one more run. No message changes.

# A run has one time

## The problem

A later tier enters a run after the first has ended it, perhaps seconds after it began. Writes that were confirmed meanwhile belong to later runs.
0.6.0 let in all timers and leases that had ended by the moment of entering, or by the partition's own first such write. So a deadline [missed a payment](bugs/timer-passes-write-elsewhere.md) that another partition had confirmed before it.

No write is confirmed for run *r* + 1 before the coordinator has begun *r*. Whatever fell due before that moment may join *r*. Each partition needs that moment on its own clock, and may only err early.

## Options

None but the last was built.

| Option | Verdict |
|---|---|
| The opening carries the run's age | The time on the way is missing from it, so the result errs late, by as much as a message can be late. |
| The opening carries the coordinator's clock, and each leader keeps an offset from its last exchange | An idle leader's offset is hours old, so it must ask before it enters anyway. A peer's chunk can also tell of a run before the opening does, and the time would tie every start to the opening. |
| The coordinator's wall clock | `after` and leases would then depend on wall clocks. |
| Ask `WhichRun` when something falls due, and admit it to that run | It needs no new message. But a past instant that an earlier tier emits would fire a run after its trigger came, and `await` would return before it. |
| Ask for the run's age, and only when something is in doubt | Chosen. |

## How it works

A later tier stores two times on entering: that of the last run which had one, and the present. The run's time lies between them, and mostly nothing falls due in between, so nobody asks.

If something does, the partition starts no task and is not quiet. It sends its clock's reading. The coordinator takes off the run's age and 1% for drift, and sends that back. The age is read after the question was sent, so any delay makes the result earlier.
The partition stores it in the entry of its next batch.

- **A new leader** finds the same two times and the same timers. If its predecessor was quiet without asking, nothing was in doubt, and nothing is now. If the answer was stored, it stands.
- **A new coordinator** does not know the age of its predecessor's runs, since its clock stood still in between. It says so, and what is in doubt waits for a later run. An `await` [waits for that one](bugs/await-passes-due-timer.md).
- **Timers in doubt take their places among the ready tasks,** and are taken back if they turn out early. Holding them aside instead would have let an untimed trigger pass an overdue timer at its key.
- **A release has no time at all.** It is filed in the inbox under its run, as a completion is.

The question goes straight to the coordinator, and does not depend on the opening. So a partition that one day starts before its opening can ask in the same way.

## Costs

- A run in which a timer or a lease of a later tier comes due waits there for one round trip to partition 0, and for one entry. Other runs send nothing new. The row that each entry rewrites is a few bytes longer in later tiers. None of this was timed.
- What falls due within one message's delay, plus 1% of the lag, before a run begins may join the next.
- Clocks that differ in rate by more than 1% shift the run's time by the excess of the lag.
- It needs level 7. Before that, a partition goes by its own first write, as 0.6.0 does.

# Timers at an instant

## The problem

A live speed with a `ttl` must end on time even if the cluster was down meanwhile. `after` cannot do that. It counts on the partition's own clock, which
stands still without a leader, so an hour's outage keeps every jam for an hour longer than the feed said. It also slips by up to a second at each failover.
And a rule that uses `after` never learns the time, so it cannot fold many deadlines into one timer, or hand what is left of a wait to a new map.

## Options

| Option | Verdict |
|---|---|
| Let the partition's clock jump over an outage, by wall time | Leases and the age of stored replies use that clock. A wrong wall clock would then break the promise that a keyed call applies once. |
| Have services write a tick each second | Nothing would expire without a running service, and an idle space would never rest. |
| `Out.now()` beside `after` | A task's result would depend on more than its inputs, the trace would need each reading, and `after` would still slip. |
| `Rule.at(trigger -> instant)` | Chosen. The time is data, so rules stay pure, and only the moment of firing depends on a wall clock. |

## How it works

A leader measures how far its wall clock is from the partition's clock, in each batch, and turns each instant into an ordinary timer. Both kinds share one queue,
and so one order. If the distance changes by more than 2 ms, the clock was stepped, and the waiting timers are moved. Nothing is stored, so no format changed.

## A mistake that the design nearly had

The first plan was simply `due = instant - offset`. In a space with runs, a run takes the timers that were due when it was admitted. A leader that takes over after an
outage has a larger offset, so it would find more timers due in a run for which its predecessor had already reported that it was quiet. They could fire in a run
that had ended. Storing the offset with each run would mend that, at the price of a new row. Instead no instant is due before the moment at which the leader last set its
clock, so overdue timers go to the next run. The price is that instants which passed during an outage fire in the order of their tuples' arrival, and not of their instants.

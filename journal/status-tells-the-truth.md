# Status names bad links and stalled runs

**Problem.** Status judged only groups: whether each had a leader and current replicas. Among the faults that were measured on 0.4.0, halves joined by one link stopped runs for 15 s, and
5% loss on one node made acknowledgements miss their limit every second while status said "healthy". An operator had only each node's log to go by.

## Who times a run

| Option | Why not, or why |
|---|---|
| Status asks for a fresh version, and times it | Each look would start a run, and take as long as the stall. It could never say for how long the stall has lasted. |
| The age of the last run's end | An idle space would look stalled. |
| The coordinator times its runs | Beside a cut it never hears that a run is wanted, and would report no wait. |
| **Each leader times the runs that it has work for or is in** | The longest wait counts, and the coordinator adds the reason that it already gives to an `await`. A leader publishes when its wait began, so the figure grows even if it takes no step. |

A new leader counts from 0, so the figure is a lower bound. A free-running space has no runs, and is not timed.

`healthy` keeps its meaning in the JSON. Scripts wait for it before they stop the next node, and a long load or a paused rule must not hold up a rolling restart. A separate `stalled` says the rest, and
the last line of the text and the dashboard's badge go by both. That [changed later](bugs/healthy-while-stalled-or-alone.md).

## Which links are bad

A link that has been [given up for not delivering](a-link-must-deliver.md) is easy. At 5% loss it mostly is not given up, so receipts also count shorter pauses: three of 150 ms in 10 s make it lossy.
That count changes no behaviour. The kernel's own count of retransmissions would be exact, but Java's sockets do not give it.

The first version took the stall time that `Delivery` already has. It called calm links lossy in the simulator, since that time starts at the receipt *before* a frame was sent, and slow beats are 200 ms apart or more.

A link is blamed only if both its ends answer, are fit, and have been there for 3 s. Otherwise every dead or restarted node would bring a line for each partner. Links are grouped under the node that has most, since
that is where to look. A client's links are not shown.

`NodeStatus` is one of 0.4.0's records, so the news travels in a new request, and status falls back to the old one when it is refused. Putting it among the node's `problems` would have needed no format, but those
make `/ready` fail, and one stalled space would have taken every node out of service.

## Measured

Three real nodes ran on a busy machine, and were surveyed about every 0.7 s. The phases followed each other, so each begins with the end of the one before.

| Phase | Surveys | `healthy` | Named a link | `stalled` |
|---|--:|--:|--:|--:|
| Calm writes | 10 | 10 | 0 | 0 |
| A flood of writes, with runs that waited up to 10 s | 25 | 24 | 1 | 21 |
| 5% loss on one node's port | 30 | 30 | 14, from 11.5 s on | 9 |
| 25% loss | 15 | 13 | 15 | 0 |
| All its large packets lost | 8 | 2 | 8 | 0 |

**Tests.** `SymptomsTest` and `PausesTest`. Every simulated storm must also end with no cut link and no waiting run in its status.

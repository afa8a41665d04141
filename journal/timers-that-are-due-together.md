# Timers that are due together fire in the order of their times

## The problem

A deadline of 7 s and a retry of 2 s lay at one key, and the deadline was written first. In real time the retry fired first. After
`Embedded.advance` of 8 s, or after all three nodes of a cluster were frozen for 9 s, the deadline did: both timers were enabled in one batch,
and the agenda gives the oldest trigger first. Of two rules on one bag, with 30 minutes and 1 minute, the one declared first won.

## Why it is not one comparison

"Timers by due time, and all else by age" is no order. With a deadline of age 1, an untimed trigger of age 2 and a retry of age 3,
the deadline precedes the untimed one, that precedes the retry, and the retry precedes the deadline. One promise must give. We let the untimed trigger
pass the deadline. It arrived before the retry did, and so before the deadline was due, and a partition that had kept up would have fired it first too.

## The options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| A timer gets a new age when it comes due | Ages are row numbers, and a new leader cannot tell which number was current at a past time. A trigger that came after the due time could then pass the timer. |
| A timer is made as young as the youngest that came due before it, anywhere in its partition | It outlives a failover. But a timeout would then wait behind its own trigger's other rule, when that is stuck on a lost partition, because of a timer at some other key. |
| The next timer is enabled only when the last has settled | One timer that waits for a lost partition would stop them all. |
| Due timers wait in a queue of their own, by time, and only its first competes by age. In a lane, a timer goes behind one that came due before it. | Chosen. No age changes, and a timer gives way only to what is really unsettled at its key. |

A new leader finds its triggers by key, in steps, so it enables no timer until it has found them all. Tasks without timers pay one test for an empty queue.

Partitions have their own clocks, so nothing orders timers between them. Nor are timers at different keys of one partition ordered once their tasks wait for other partitions.

## Time in a test

`Embedded` has four partitions, so the order within one is not enough there. `advance` now asks its node when the next timer or lease is due, skips to that, and waits for the space to finish.
Chains of timers therefore run too, which costs a step for each link. The real time that the steps take counts towards the advance; otherwise a long chain would
carry the clock past a timer that the test expects not to have fired. A space that cannot finish is not stepped, or each step would cost its 10 s.

The first version published the due time in nanoseconds. A lease of millions of years overflowed that, looked overdue for ever, and made `LongLeaseTest` wait for its 2,000 days in earnest.

## The reported wait

`oldest_wait_seconds` counted from the making of a task, so a timer of 25 s showed 26.4 s when it had been due for 1.7 s. The same held for the time that a task had
waited for an input or a stage. A task now notes when it was last enabled.

## Tests

`TimerOrderTest`, with 1,500 timers at one key and at nine, with and without a new leader; `EmbeddedTest` for the steps.

# A door's first answer

## The problem

A door keeps the idempotency key of each request for 16 minutes, which is two million rows at 400,000 updates a second. Only its leader had an index of them, built by reading them all at its first keyed call.
It built it again whenever the table was three quarters full. All acknowledgements and all runs waited meanwhile.

On [sixteen small nodes](sixteen-small-nodes.md), a door's new leader computed for 200 to 580 ms in its first run, where later ones took 20. **The wrong guess was cold code.** But the time grew as the series went on, and nodes that had led the same door a minute before were just as slow.
At [two billion edges](where-the-time-goes.md) leads moved thousands of times, so this is a likely part of the acknowledgements' p99 of 350 ms there. That was not traced.

## Options

| Option | Verdict |
|---|---|
| File the rows by their keys | That was given up before: each would cost every replica a copy of a cold page. |
| Build the index while serving | A new key is new only once all rows have been seen. |
| Never move a door's lead | It moves when its node dies, too. |
| **Followers keep the index** | Chosen. Once a second they read the rows that the log has gained, and a new leader takes the index over. |

A row's number can be used again once the log has emptied. So the index remembers its last row, and starts afresh if that has changed. A leader that is deposed drops its index, which may name rows that never committed.

A slot's place now follows from the part of the hash that it stores. So the table grows without reading a row.

## Measured

One run of a unit test with two million rows, in time on a core:

| | ms |
|---|--:|
| A leader's first answer, with no index | 564, 575 |
| With a follower's index that was 2,000 rows behind | **0.8** |
| The table's largest growth, which used to read all rows | 41 |

It has not run on machines. Each follower now holds 11 to 16 bytes more for each key. A replica that has just started, or been deposed, indexes 65,000 rows a second, and reads the rest if it is elected before that is done.

## Not built

A door logs each row three times: as it waits for its run, in the bag of deliveries, and in the outbox. The last two are on the run's path, at 26 bytes an update.
Firing a rule that reads only its trigger while the run's writes still enter would save the second. That is about a quarter of the door's 60 to 110 ms.

# Dating the states of a continuous backup

## The problem

One process's wall clock chose what `--at` gave and what was deleted, and a date could never fall. A state also has two times, of which only one was kept. Only the chosen options were built.

## Whose clock

`NodesClock` takes the middle one of up to five nodes' clocks and the follower's. The last agreement settles a tie, which is what outvotes a leap in a cluster of one node.

The slower of two clocks is right for timers, and wrong here: an early date lets later writes into `--at`. So dates and deletions lean in opposite directions when all clocks leap, as they do on one machine.

| All clocks leap | Dates | Deletions |
|---|---|---|
| Forward | Follow at once, since a suspended machine looks the same. | Keep to the old time for an hour. |
| Back, to where they were within the hour | Follow at once. | |
| Back, further | Keep to the old time for five minutes. | |

A fall of up to 30 s is waited out, with dates a millisecond apart. After a longer one the state is saved whole. A restore starts from the newest base that is early enough, so it passes the misdated steps, and so does 0.7.0's. That also mends a target that 0.7.0 has misdated.

My first draft let any fall count at once. A clock that was set back for 3 s would then have left a base that hid an hour of good states. The second forgot the time from before a restart, and a test with a restart during the leap restored 3 of 23 rows.
The third followed any fall of 2 s. The simulator's clocks differ by up to 2 s and run at different rates, and around a node's failure 2 of 1,500 seeds found a state hidden by its successor.

If most clocks are wrong for longer, the states of that time are misdated, and nothing can tell.

## Which time to print

| Option | What speaks against it |
|---|---|
| Always the time of asking | `--at` must choose by the closing time, so no printed time would name its own state. The audit and the testers' scripts rely on that. |
| Both | A reader who replays from `at` would still lose writes. |
| **The closing time if they are within a second, and else the time of asking** | `at` is good only to a second. |

The follower's own lines keep the closing time, since they are what one passes to `--at`.

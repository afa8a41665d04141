# A wait keeps its goal

## The problem

A fresh read waited for half of its timeout, and was then sent again. The coordinator gave each try the next run as its goal. So over HTTP no try waited for more than 4 s, and with runs of 5 s no scan ever succeeded.
A polled `await` did the same: on slow nodes all 63 calls in 40 s said that an idle space had not finished, since each asked a new question and dropped it after 500 ms.

## Options

| Option | Result |
|---|---|
| Give one try nearly the whole timeout | A trial got three scans of seven. It only moves the limit. |
| Let any repeat share the goal of a wait that has just run out | Wrong. Another client may have had a write acknowledged in between, and partition 0 hears of no write at other partitions. |
| A timeout that the caller sets | Proxies end long requests, and a change of leader starts the wait again. |
| **Tell the caller its goal, and let a repeat name it** | Chosen. The client does so between the requests of one call, and gives the goal to its caller when the call's time is up. |

The coordinator takes the sooner of the named goal and a new one, so a goal from another leader, or a made-up one, can never make a wait longer.

Two things were easy to miss. A goal is told only by a leader that a majority has confirmed: a deposed one's could lack writes that its successor has acknowledged.
And a free-running space stops asking whether it is quiet when nobody waits, so the question now stays open for 30 s, and its answer is kept.

## What is left

A repeat that does not name the goal still starts again. Takes have no goal, since they wait at their partitions for a run that they must be in.

Scheduling by kind of work was not built. Beside ten times the capacity, a quiet space's jobs took under 100 ms at p99 [once admission bounded the queues](admission-by-delay.md), so nothing measured asks for it.

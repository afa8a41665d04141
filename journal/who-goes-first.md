# Who goes first

## The problem

A node's workers took turns in two ranks. The coordinator and every tier after the first were urgent, and all else got one turn in five. That was made when the first tier held the leaves.
Since then [doors](doors.md) have taken the first tier, and nobody looked at the ranks again. So the subtrees, which have nine tenths of the work, were urgent, and two things that many wait for were not:

- **A door** queued with the followers. Every acknowledgement passes it, and so does every run.
- **A replica that had just been elected** was still a follower to the workers, until it had got through its mailbox. Its partition stood still meanwhile.

The timelines of [sixteen small nodes](sixteen-small-nodes.md) showed both. Handovers that take 20 ms on idle nodes took 330 to 720 on busy ones, nearly all before the new leader's first batch.
At 1.2 million updates a second, the last door waited 27 ms to begin and 33 more between its batches.

## Decision

There are three ranks, and each lets a lower one in after four turns.

| Rank | Who |
|---|---|
| First | The coordinator, the leaders of any tier that is narrower than the widest, and a replica between its election and its first batch |
| Second | The widest tier's leaders, unless it is the first tier |
| Third | Followers, and all else |

The runtime knows nothing of doors, but it knows the tiers' sizes. A space whose first tier is the widest keeps the order that it had.

## What it gained

**No gain is shown.** The runs before and after were on different machines, and the later ones were noisier. At 750,000 a second the last door still waited 7 ms to begin and 4 between its batches, against 6 and 3 at 1,000,000 before.
Handovers of 400 to 800 ms remained, so the guess that they waited for a worker was wrong, or is not the whole cause. Half of the doors' slow ones were [something else](a-doors-first-answer.md).
It is kept because a door behind the subtrees is the reverse of what the ranks were made for.

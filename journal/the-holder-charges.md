# The node that will hold bytes charges them first

## The problem

[Four ways to end a node](bugs/estimates-overrun-nodes.md) had one cause: somebody else estimated its room. Each leader counts on all of a follower's free memory, a sender on a share of its own, and a borrower on the size of its last rows.
The estimates stay, since they slow a load down gently. Behind them there is now a last line at the node itself.

## What was built

`Account` counts the bytes that were accepted from other nodes and are not stored yet. It accepts more only while tuples, nine eighths of those bytes and the new ones fit 63/64 of the account. Up to 2 KiB always pass.

| Who asks | Without room |
|---|---|
| A follower, for an append (`UnappliedEntries`) | It stays silent. The leader's next probe names its size, and the replica then waits as outgrown, or asks for an image. |
| A leader, for a chunk (`Receivers`) | It drops the chunk, and asks for it again once it would fit. Chunks with letters pass. |
| An owner, for a grant (`Reservations`) | It withholds the keys past a quarter of the room that all its replicas have. One task's grant waits. |
| A returning replica (`NodeRoom`) | If a leader's state might not fit beside sixteen times the files that are still loading, it decides when they have loaded. |
| A leader, for its messages (`Tenure`) | They are charged. Past one queue for the node, each leader rests until its own have left. |

## What was weighed

| Idea | Why not |
|---|---|
| Only let leaders drop chunks, by their followers' allowances | By reading: the small node is mostly a follower, and its news comes after the burst. |
| Followers name each leader a share of their room | A new field, a report for each window, and a stage whose owed chunks pass the share would never open. |
| Count deferred chunks too | A stage takes them in only once all have come, so it could wait for itself. They are dropped only if the node is at the line without them. |
| Never catch up before all replicas have loaded | Every restart of a large node would take longer. |
| Withhold keys from a lone task | Its borrower takes that for the limit of 40 MiB, and parks it. A reservation therefore says, from level 7 on, whether it can be divided. |
| Send each task that lacks rows to a round of its own, as before | One cut grant would make hundreds of rounds. Only the first goes alone now, and the others follow the size that it learns. |

**A wrong guess.** With appends guarded, a node of a 32nd of the others' heap still passed its budget by 48 kB. It had asked for images, and those were weighed against committed rows alone. The weighing now includes tasks, leaders' forks and saved entries.

## Limits

- A follower still takes an entry that cannot commit without it: at once if the others are no majority, and else after 3 s. The leader has heard of its room by then.
- Tiny rows take several times their entries' bytes, which shows only as they are applied. The quarter of the heap outside the account must bear what is unapplied by then.
  Counting saved entries twice made a follower that was only slow drop out at half its allowance, which `OverloadTest` caught.
- One task's grant that never fits is made after 1.5 s, if there is any room, since that task may be what frees some.

These three were [mended later](bugs/last-lines-had-gaps.md).

All of this was tested in the simulator only, and no speed was measured. A follower pays a few atomic operations for each append.

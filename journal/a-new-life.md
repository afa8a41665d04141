# A new life for a space whose partition has gone back

After `--accept-data-loss`, a partition may go on from an earlier state. Its neighbours remember what it has forgotten: chunks, grants, phases.
What the lost nodes alone held is gone, but everything that is written afterwards must have its full effect, and the space must be readable.

## Knowing that it happened

The command tells the survivors which groups are at risk. They move to the next *era*, which is the high bits of the term; so do all partitions of a lone node that
starts on a damaged folder, in the write that gives up the damage. A partition stores the era of its last leader, and a leader of a later one knows, before it does anything, that its state may have gone back.

- A flag in the first leader's memory would be lost by a failover before its first entry. The term is saved and inherited already.
- A number from the control group comes too late: the groups are freed first, since the control group may be one of them, and would reuse chunk numbers meanwhile.
- Seeing it in a neighbour's counts comes too late as well, and new chunks soon hide it.
- On a lone node it was at first enough to be below a known commit. But that floor rises only with changes of members, so a lost segment cut each partition back to its own
  checkpoint unnoticed.

## The steps

1. **Numbering.** That partition stops, asks every other for the number of its *life*, and takes one more than the highest. Its own could be one that its lost history used.
   Until all have answered nobody else stops, so a space that has lost a whole partition keeps its healthy ones.
2. **Comparing.** Whoever hears of a higher life stops and logs that. Every mail names its life, and any other is ignored, so nothing from before is in flight.
   Each partition then asks every other for its ends of their two channels, and its bid for a phase.
3. **Beginning.** With all the answers, each computes the same result alone, logs it, and starts as a new leader does. Its answer to a latecomer is still right.

| What | Becomes |
|---|---|
| A channel | It goes on from the first chunk that is neither trimmed nor accepted. Between healthy partitions that changes nothing. |
| Balances | Zero, plus what is left in the outboxes. Those chunks count as sent in the first version and as not deferred, so nobody needs to remember which were. |
| The phase | An open version [far above](bugs/mirror-stale-after-long-loss.md) any that a partition knows, at the newest revision. No earlier one is announced or read again. In runs it is one joint run, which takes in all that was unfinished or waiting. |
| A release | It stands if its owner still has the grant, since the keys have then been held all along. Otherwise it could overwrite a later write, or patch another row, so only the tuples that it adds to bags arrive. In runs it [lands before the waiting writes](bugs/new-life-undoes-write.md). |
| Other reservations | They are forgotten, as after a failover. |
| Numbers of watches' events | They leap in each life, and a cursor that has passed lost events is expired. |
| Numbers of rows, rounds and leases | The partition that went back skips 2^40, so that an old name means nothing new. |

Forgetting all counts and emptying the outboxes would have been shorter, but it loses the chunks that healthy partitions still hold for each other.

## What it does not mend

Work from before the loss may be missing, done twice or done by halves: a partition that went back runs its old triggers again, and a task's changes at it are gone while those elsewhere stay.

## Costs

- A partition at risk serves nothing until every other partition of its space has a leader. Then the whole space stops for a few commits. Neither was timed.
- The comparison takes a question and an answer for each ordered pair of partitions.
- Each mail is a byte longer, and a partition has one more kind of row. The speed of ordinary work was not measured; it gains a comparison for each mail and chunk.
- Terms jump by about a million. A question's number leaves room for 127 eras of partition 0, and a group that held 2^20 elections would begin a life for nothing.
  That loses nothing, but merges the open runs into one.

## Tests

`NewLifeTest`, free-running, in runs and in tiers, with reservations, patched rows and a mirror. Without the revival, none of the 21 cases that lose data finishes. Three more go back to before the space gained tiers.
Its other cases raise false alarms under load and kills, and demand that nothing at all is lost or repeated. It passed with 24 moments for each kind; five are kept.

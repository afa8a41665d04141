# A restore that is whole or absent

## Problem

A restore used to create the space under its name with every rule paused, write the tuples as a client would, and resume
the rules. Reading it against the other features gave six faults, each reproduced on real processes:

- Others could open the space at once. Meridian gave wrong times, 404 and 500 from half a graph.
- In runs the writes needed runs to enter, so the first revision ignored paused rules. A copy whose rules were all
  paused stayed at that revision, and said "finished" over a held trigger.
- A write goes through the merge, so a tuple that a merge had refused was merged on the way back.
- A write needs the key, so a tuple that the program could not decode could not come back, and one of a type that it had
  left out was not even saved.
- Two rows that a changed key function gave one key became one, and the count still said two.
- A failed or killed restore left its space behind.

Four of them have one cause: the program's code ran on the way back.

## Copying places, not only tuples

A backup now holds each tuple's key and row as stored, with its failure and its age. A restore puts them straight into the
store. The partition of a key follows from the layout alone, so the count of partitions can still change. Only a plain
bag's rows are numbered again, in order, since they come from each partition's own counter.

A backup of format 1 has no places, so they are computed as before. Where two tuples then meet, a merged bag parks the
earlier, which is how such a file lists what a merge refused; a table refuses the restore.

## Hiding the space

| Option | Why not, or why |
|---|---|
| A flag in the space's record | The record is stored in the control log, in saved maps and in backups, all by position: three migrations. Every lookup would have to heed it. |
| The real name, with partitions refusing calls until told | Telling them is not atomic, and the name is taken by a restore that may be dead. |
| **Another name, which no user can choose, and a rename at the end** | One entry of the control group is the commit. No stored shape changes, and status pages show `bank (being restored)` with no further code. |

The first two were rejected on paper. While the name is hidden, partition 0 does not leave revision 0, in which no task has
ever been allowed to start. The rename is revision 2, whose engine finds the triggers as after any failover. So no rule is
paused or resumed, and nothing needs an exception.

The restoring client tells the control group every second that it is there. After 30 s of silence the space is dropped,
and a late rename is refused, so a wrong guess costs a retry. A new restore of the same name drops it at once.

In runs the copy starts at the run *after* the backup's, and the writes that waited wait in its inbox. Starting at the
backup's own run would have given that number two different states.

# A pause only delays

**Problem.** A pause took a rule out of the program. So whatever else wanted its triggers got them, and a paused restore was only a list of names that was undone name by name. Four bugs came of that, two of them losses.

## Rivals of a paused rule

| Option | Verdict |
|---|---|
| Name the rivals when the operator pauses | A warning, and no fix. |
| Also pause the bag's timed rules | It misses an untimed fallback, and stops timers of tuples that the paused rule does not want. Pausing a long timer would stop a short one. |
| Also pause every later rule of the bag | Programs that dispatch on `when` would lose all their other branches. |
| Give the rival no task when the tuple arrives | A merge can change the tuple under a task that exists, so this needs a second check anyway. |
| **Ask when the rival's task runs** | Chosen. A task is only a reminder to look, so it can be dropped, and a resume makes all tasks anew. It costs one test of a field for each task, and more only in a bag with a paused rule. |

"Comes first" is the order in which the agenda would have offered the tuple: due time, stage, priority, place in the program. A paused rule whose test throws holds the tuple, since that may be why it is paused.
Whether the paused rule had its inputs is not asked. If it had not, the rival is late, which a pause may cause.

A table's expiry is a rival too: with `renew` paused, confirmed heartbeats waited while their rows expired. So a table among a paused rule's inputs loses no rows. Other *rules* still change those inputs. To hold them would stop most of a program, and there is a serial order in which they came first.

## Tuples among a rival's inputs

The [first fix](bugs/gather-takes-paused-triggers.md) asked a second question for takes, and had a leader remember the pause that had just ended. Timed rules fell between the three, and a new leader remembered nothing.
Now `PriorClaims` asks one question of the stored tuple: would another rule have had it before this task?

| The paused rule | The rival that would take its trigger |
|---|---|
| Is not due for it, or came due after the rival | Takes it. |
| Would surely have consumed it | Looks past it, and fires on time. Waiting was tried first: the late digest then also gathered what had arrived meanwhile. |
| May lack an input | Waits, since nobody knows whether the tuple would still be there. So does a borrower beside an `after`, since a loan does not tell ages. |
| Is the bag's expiry | Takes it. Whoever pauses an expiry wants the tuples used. |

After any start of an engine, an old timer that would take a tuple whose own task is still ready steps back once, behind all that is ready. That needs no memory of the pause.
To put all such timers last at every start would let younger triggers pass them where no tuple is contested.

**Left.** A partition lends keys before it runs its backlog, so at the resume a remote taker can win. Putting off just those reservations would give a key two holders after a failover, since lines are rebuilt by number. Putting off all would stop other partitions for as long as the backlog lasts.

## A restore's pause

The first design listed the names that the restore had added, and had `resume --all` lift those if there were any. A repeat of the command, as after a timeout, would then have lifted the backup's own pauses and deleted the rows after all.
So the space lists the pauses to *keep*, for as long as they last. The names of all rules stay in the list of pauses, since commands show that list and `resume RULE` edits it. A deploy to a paused copy adds its rules.

In runs, a paused rule's trigger holds the run, and a copy whose run cannot end cannot be read. Passing all triggers would show a run without a client's write in it. The restore's own tuples could not be told by their numbers, since merged tuples have none, nor by their run,
since a client's write can join the first. So a partition notes which types clients have written while it is paused, and only those hold its runs.

The list to keep, the note and the single change that lifts all are of level 8. The rivals need no level.

**Check.** `PausesOnlyDelayTest` draws programs of rival rules, and compares the outcome with a model. With the fixes switched off, 66 of its 85 cases failed.

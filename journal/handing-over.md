# Handing a taken tuple over, or putting it back as it was

## Problem

In 0.3.0 a take committed as a plain removal, before anybody knew that its caller would get the tuple. If the caller did not, the client sent a second,
unrelated write, into a state that had moved on: a rule had counted from zero in the empty slot, or another client had removed the row. And several
ways out of a take sent no such write at all. Outside tests showed ten bugs of this kind, most with no fault.

The invariant is now: **a tuple reaches its taker whole, or is back as it was, and nothing has acted on its absence.**

## Options

These were weighed on paper.

| Option | Verdict |
|---|---|
| `cancel` returns false once the take is sent | `orTimeout`, an HTTP hang-up and a refusing constructor still end with a tuple in nobody's hands. |
| Read first, and take if unchanged | Starves on a hot row, and a cancel can still meet the second step. |
| Set the tuple aside, and remove it when the taker says that it has it | Going back is free. But the caller has the tuple while the store still does, so a leader could not leave a version until all its takers had answered. |
| Put it back if the taker falls silent | A taker that is cut off just after it got the tuple makes that consumed twice. |
| **Remove it at once, and let nothing see that until the taker has answered** | Chosen. The reply comes as soon as before. |

## The partition's side

A take without a key or a lease stores a *handover* (`engine.Handovers`). Its reply has each tuple's row, arrival time and count of deliveries, and the client
ends the handover with one `EndHandover`, which holds the tuples that go back, usually none. Until then:

| Who could see the absence | Waits because |
|---|---|
| Tasks, writes and reads at a key of a table, of a merged or `inOrder()` bag, or of one that a rule reads with `all` | The handover holds the key, as a reservation does. It goes to the head of the line, since a take that had queued for the key would else hand it to the next writer. A trigger at such a key waits too. |
| Snapshots, and so counts, scans, backups and every "none" | The take's version cannot close: an open handover counts as a chunk on its way. A return is logged among the late chunks, so the snapshot has the tuple. |
| A run | Takes are made just before its writes enter, and those now wait for the handovers. |
| `await`, and an upgrade | The partition is not quiet while a handover that is older than the question is open. Counting all would let busy takers put the answer off for ever. For `await` a younger one counts too [if a rule could want its tuples](bugs/await-finishes-beside-cancelled-take.md). |
| A deploy's check of the stored tuples | A hold [begins no handover](bugs/held-space-refuses-return.md), and the check waits for those that are open. |

The keys of other bags are not held, since that would make the workers of one queue take turns, a round trip each. There a younger tuple may be taken or fire while an
older one is away, as beside a lease. A merged bag's arrivals do not queue for keys either. They are [stored unmerged](bugs/cancelled-take-regroups-merge.md) until the handover ends.

The 3 s of a handover are counted as three turns of a second, each from the end of the last, and afresh by a new leader. With one deadline, a leader that was
itself stopped would end handovers whose answers lay in its socket. For a like reason those answers pass the queue of other calls,
and the time [starts afresh after a cut](bugs/cut-outlasts-handover.md) that has held up clients. It runs only [once the take has committed](bugs/commit-outlasts-handover.md),
and a taker that cannot tell yet [prolongs it](bugs/slow-reply-returns-late.md). An HTTP node does so for 2 s, and then [sets the tuples down](bugs/slow-reader-holds-snapshots.md).

## The taker's side

`client.Handover` is the one way out: its holder says how many tuples arrived, and the rest go back.

| The take ends by | Then |
|---|---|
| `cancel`, `orTimeout` | The tuples are kept only if completing the caller's future succeeds. |
| An interrupt | If the cancel comes too late, the call returns its value, with the thread's flag set. |
| `Unknown` | The client goes on asking for the outcome under the same id, [until it is answered](bugs/long-cut-loses-take.md), and returns what was taken. Nobody had reported this one. |
| `close()`, a node's `SIGTERM`, a signal to the command | `OpenTakes` refuses new takes, withdraws the open ones, and is given 5 s to see them end. |
| An HTTP reply | It holds as many tuples as fit, and [the others go back at once](bugs/slow-reader-loses-unsent-rows.md). Its own are kept once the socket has taken all of it. A write to a closed connection succeeds, so the socket is read just before. |
| A constructor that refuses | The tuple goes back, and the take goes on without it. |

A take that waits names what it passes over by a hash of the bytes, since a row may be replaced by one that fits. At first every take did, and one that refused a hot
row never ended: each look found a new value. So once its wait is over it names the place. Its peeks and snapshots carry the same list, so it waits, and
says `INVALID`, by the same test. After a refusal the client tries its record on the next thousand tuples by a peek, where taking each would cost two commits.
A lease that reached nobody no longer counts as a delivery.

## What is left

Since 0.7.0 the partition no longer guesses: it keeps such [tuples in doubt](tuples-in-doubt.md).

A partition cannot tell a taker that got its tuple and died from one that never got it, and so must guess in the end. It guesses "kept", after 3 s of silence. So:

- A taker that dies with the reply on its way loses the tuple, as before. That is no longer so for one that merely gives up, closes, or is stopped by a signal that it can catch.
- A taker that is cut off or stopped for longer still returns the tuple, with its place, age and count. But reads may have missed it. A table's row that was written or
  [removed](bugs/late-return-undoes-removal.md) meanwhile stays so. A longer time only moves this limit, and lengthens the next cost; that entry proves it.

## Cost

- One more small entry for each take without a key, after the reply. With three nodes on a machine at load 60, which shows sizes only, 64 takers of single tuples
  made 15,800 and 17,300 takes a second, against 20,200 and 22,000 in 0.3.0. One taker made 441 and 513, against 544 and 534.
- A snapshot or a run that meets a take waits for a round trip to its taker and a commit. So does the next call at a held key, without the commit.
- A taker that dies in mid-take, or exits without `close()`, holds those up for 3 s.
- The JSON of a take of many tuples is made twice, first to measure it.
- Partitions store new kinds of rows, in format 4. Meridian takes nothing, so its updates and lookups only pay for a look into an empty tree in each batch.

## Tests

`HandoversTest` cancels at 24 moments of a take, free-running and in runs, and `TakersThatLeaveTest` ends real clients, nodes and commands. In the simulator's storms a third of the random
workload's takes are now cancelled, of every kind of tuple. The trace shows each return, and the checkers demand that every removal reached a client or came back, and that a row which came back
in time found its place empty. With the holding of keys taken out, one seed of 600 failed that check.

The checkers once excused every return that the trace called late, and so would have excused a [handover that ran out by itself](bugs/cut-outlasts-handover.md). `LateReturns` now demands, for each,
a take of that type that was given up while the simulator cut its client off, or held up its frames, for a second or more. 3,000 seeds passed with that.

The storms found one fault in this design: a snapshot had a tuple that came back late in its version, while its trace ended with the take. The snapshot now adds the return to its trace.

# One gate on growth, and a bound on what tasks hold

**Problem.** [The account](memory-account.md) measured each store after each batch, but only writes and tasks that emit heeded it. And it priced a leader's
tasks by two constants, which nobody had compared with a heap.

## The test came first

`AccountAgainstHeapTest` fills one partition on an account for 32 MiB, by each kind of call and of rule, and then collects. The account must be within
its limit, and the live heap within 1.25 times the account, also after a restart. Of its first 39 cases, 32 failed. It found four faults that no outside test had:

| Load | Live heap, in MiB | Account | Now, live |
|---|--:|--:|--:|
| Small triggers with a timer: a task took 160 bytes, not 80 | 26 | 18 | 21 |
| A backlog whose tasks all wait for room, each in a lane | 67 | 18 | 24 |
| A backlog for a partition that does not answer | 36 | 11 | 18 |
| A backlog that needs rounds | 75 | 18 | 24 |

## Calls

`RoomCheck` is one exhaustive switch at the top of `Changes.make`, so a new kind of change does not compile without a level. What a call then stores is measured and charged at once.

| Tried on paper | Why not |
|---|---|
| Leases stop at the quota | A full queue drains by leases. |
| Leases stop where the node's room for tuples ends | One space's replies would take all room from the others, for 11 minutes. |
| Leases stop at a ceiling for each space | That falls as another space grows, and would wedge a queue that had done nothing. |
| **That ceiling, but a partition may always keep a 32nd of its size in leases and replies** | It needs no state, and is bounded by the rows. |
| Takes always pass | A keyed take of one small tuple stores three times what it frees. Those stop in the middle of the reserve; takes without a key do pass. |

## Tasks

A task cannot be undone, so what it stores beside its tuples cannot be measured first. Near the quota `Byproducts` measures it afterwards, and a rule that is 64 KiB
in debt is expected to do the same again. That covers traces and failed merges without naming them.

Parking does not wait, since in runs a task that cannot be parked would stop the takes that make room. A parked tuple has no task, so the task's 80 bytes pay for its row, and past the quota its error is cut to fit.

`TaskMemory` counts what tasks hold. Past the room, a rule's further tasks go untried to its `Overflow`, in order, where they cost nothing more. Other rules go on, as they do past a held task.
Stopping the whole agenda would be simpler, but would keep consumers behind their producer's backlog. Rounds do stop it, since nothing may overtake those, and they end by themselves.
A crowd's index of a bag, at 64 bytes a tuple, stops growing there too, and its tasks then search the bag.

**What failed.** With the tasks' excess charged against the tuples' room, a pipeline of 151,500 jobs fired 38 in 100 s: the waiting tasks took the room that they waited for. It now counts only beyond
the reserve. And a rebuild that looked at the account only between batches made all its tasks in one.

## Costs

- Leases and keyed calls can be refused as `full`, and writes in runs as `busy`, where a node might have survived them.
- Errors of tasks that are parked past the quota lose their text.
- A task in an overflow does not fire though its inputs are there, until older ones of its rule have. For tasks that wait for inputs that was [a deadlock](bugs/overflow-locks-out-inputs.md), so they now doze.
- A restore may fill a node to 73%, which leaves other spaces no writes.
- A deploy that makes tuples heavier asks every leader and node once more.
- A task's fields for waiting moved to an object of their own, so it is 104 bytes and a waiting one 160. Speed was not measured.

## Still not counted

Pages that removals leave sparse.

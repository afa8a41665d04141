# Tasks with keys on several partitions reserve them in rounds

## The problem

A transfer needs two accounts on two partitions. Optimistic commits abort each other on a hot account. Locks
do not, but a key held across two commits allows a few hundred tasks a second, and the goal was 50,000 on one
account and 200,000 over all.

## Options

1. **One reservation per task, in a global order.** Right, and capped near 500 a second on a hot key.
2. **One round per partition, for all its waiting tasks.** It would visit every partition in turn, so a round
   among 1,000 partitions would take 1,000 commits, and one dead partition would stop tasks that do not need it.
3. **One round per set of partitions.** A two-account transfer always takes two steps. While a round is under
   way, the tasks that arrive for the same set form the next, so rounds grow just when keys are contended.

We built 3. It has two regimes. At low load rounds hold a few keys and rarely meet. At saturation nearly any two
rounds at a partition share a key and take turns, but each then carries thousands of tasks.

## Rounds are not stored

The first design logged each round at the trigger's partition, with the grants so far, so that a new leader could
go on with it. But a round that has not been decided has changed nothing. The partition now stores only which
others it has had dealings with, and a new leader sends each a `Forget` on the ordinary channel, behind any
releases. That also clears the wake-ups that the old leader had asked for, which would otherwise leak. An upgrade
does the same.

## What was wrong at first

- **Choices were greedy.** `take(key)` with a guard looked only at the oldest tuple. If that failed the guard and a
  later one passed, the task waited for ever and the space was reported finished. Writing the reference interpreter,
  which searches all choices, exposed it before anything had run. Binding now goes back over its choices where
  another could help, and a guarded template is lent all the tuples at its key.
- **A tuple can arrive at a reserved key.** A positive template may ignore it, but the round then asks to be woken
  for a change that has already happened. The owner marks a key that is touched while held, and wakes at once. After
  a failover it assumes that every held key was touched.
- **A node may have only the next revision's code.** Its leader then judged by the new program which bags must wait
  for a reservation, and let a write past one that an old rule held for `all()`. The simulator found it. Such a
  leader now waits for every reserved key.
- **A grant had no limit.** A key with more rows than a frame holds would have blocked its channel for good. Past
  40 MiB the owner withholds the key; the task tries again in a round of its own, and is parked if that fails too.

## What is refused

A merged bag can be taken only at the trigger's key. An arrival would fold into a tuple that has been lent, and the
release would delete both. Holding such arrivals in a side table would work, but snapshots would have to fold that
table too, and no example needed it.

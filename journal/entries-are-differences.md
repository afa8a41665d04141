# A log entry is the difference between two frozen states

## The problem

Thousands of tasks must share one log entry that holds only their net effect, followers must run no user
code, a deposed leader must get rid of work it ran ahead with, and a large row must log only its changed
bytes. A partition also has a dozen kinds of bookkeeping (outbox, positions, reservations, leases, replies,
watches), and each needs logging, replay, checkpointing and rollback.

An early prototype had measured packed copy-on-write pages at 15 bytes a tuple against 57 for records in a
hash map, with collector pauses of 64-88 ms against 225-405 ms, so the kind of store was settled. What was
open was how changes get into the log.

## Options

1. **An operation log per kind of state**: "append to outbox", "grant reservation", and so on. Each kind
   needs an encoder, a replayer and a place in the checkpoint. Netting out needs a dirty-row map per batch.
2. **Log the inputs and replay the tasks on followers.** The smallest log for Meridian, but every replica
   pays the task's CPU, a rule that is not deterministic splits the replicas, and a looping rule takes all
   three down.
3. **Put everything in the trees, and log the difference between two roots.**

Only 3 was built. The difference skips shared pages, so its cost follows the change. The same two hundred
lines give the log entry, the checkpoint (a difference from nothing), the rows lent to a reservation and
those returned with its release, and the keys that a client's mirror must refresh. No feature added later
(leases, watches, parking, timers) needed a line of recovery code: it stores rows, and rebuilds its index
from them when a leader starts.

## Keys are three longs

A row is found by (key high, key low, row). Integer keys are themselves; other keys are 128 bits of their
SHA-256. Byte-string keys would have saved the hash, but every comparison would go through a loop and every
page would need a second offset table. A 64-bit hash would be cheaper still, but among 10 million keys two
collide with a chance of 3 in a million, and a collision is a wrong answer.

## A wrong guess

The first plan had tasks write straight into the store, with an undo list for those that throw. A rule that
recurses without end overflows its stack at an arbitrary depth, possibly halfway through a page split, and
no undo list repairs that. Tasks now only read the store, and their effects are applied after they return.

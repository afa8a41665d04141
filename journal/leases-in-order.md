# Leases that keep the order at a key

## The problem

After a hand-written bridge had crashed, two paid orders had `WAITING` as their last event in Kafka. The dead worker's `WAITING` was still leased, its successor leased `PAID`, and then `WAITING` came back.

## Options

All were weighed on paper.

| Option | Verdict |
|---|---|
| Let `inOrder()` cover leases | It is what that user expected. But a program of 0.4.0 whose workers share one key would drop to one worker, and during an upgrade the order would depend on which node leads. |
| A flag on each call | One careless worker breaks the order for all. Takes, peeks and scans would each need a new form. |
| One lease at a key at a time | It needs no rule for completions, but a hot key gets one tuple for every two commits. |
| **`leasedInOrder()`: a call gets a key's oldest tuples, and the key is closed while any is leased** | Chosen. It stores nothing new, and works through every interface. |

## Three more ways to pass

- **A completion.** A worker holds two tuples, and completes the younger after the older has come back. That completion now counts as run out. If the older lease still stands, the call waits instead, since one large call travels in pieces that may overtake each other.
- **A template.** A lease of `text=PAID` would pass `WAITING`, so any tuple that does not match closes its key.
- **The caller's own constructor.** Only the client learns that it refuses a tuple, so the client also gives back the younger ones at that key.

A search leaps over a closed key, so a million tuples behind one lease cost it one descent. Rules do not wait for a lease: that would put a lookup on every task's path, and let a dead worker hold up a run.

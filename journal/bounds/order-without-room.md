# Triggers at a key cannot both keep their order and always finish

**The bound.** In a burst, or without room, triggers at a key can pass each other, unless their bags are `inOrder()`.

**Proof.** Task A waits for room, and a younger task B at its key could fire. In one history somebody soon takes tuples out, so waiting keeps the order and passing breaks it.
In the other nobody does, and only B frees room, so passing finishes and waiting hangs. The partition has seen the same in both.

**Attempts to refute it.**

| Idea | Why it fails |
|---|---|
| Wait for a while, and pass only in a stall | The outside help can come just after any limit, and a bank would be reordered just when it is full. |
| Keep order in bursts, and give way only without room | A recursion in order goes breadth first. By the time it has filled the memory, there is no room left to finish it depth first. Its size cannot be known in advance. |
| Keep order only among rules that share a table | Outputs show the order too. In a trial, three tests' programs never finished. |
| Spill to disk | That moves the limit. A full disk is one of the three known cases. |

**What was built.** The program chooses. Rules without a timer whose triggers lie in `inOrder()` bags share one siding at each key, and a recursive one keeps its place.
Other rules still pass them, so plain bags can hold the consumers, and expiry still frees room.

Tasks that are not even tried, for lack of memory, wait in one queue for each rule. One queue for all strict rules would stop consumers at *other* keys, so a strict task joins another rule's queue only if
the store has an older trigger at its key from that queue's head on. That needs no index.

**Tests.** Three cases of `KeyOrderTest` require order with `inOrder()`, and show passing without it. A fourth covers the untried tasks. Each failed without its part of the change.

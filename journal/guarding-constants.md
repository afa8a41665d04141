# Guarding constants by their types

**The problem.** A task must not change an object that outlives it. Up to 0.6.0 an analysis followed such objects through the code, and checked the places that it could reach.
Three rounds of fixes each ended in a new route: [a default](bugs/shared-default-keeps-state.md), [a part of one](bugs/default-part-keeps-state.md), and then a stream, `forEach` and a map of the task's own.

| Option | Verdict |
|---|---|
| Follow values further | No analysis is complete, and each addition refused some sound program. |
| Copy the constants at load, and compare them before each batch is proposed | Not built. In isolation a comparison took 1.4 µs for 10,000 ints, 39 µs for a map of 10,000 entries and 7 ms for one of 262,144. The change has happened by then, so the other partitions on the node must drop their batches, and the culprit must be found under a lock. It misses a change that is undone, and queries. A `Random` or a `Matcher` cannot be put back. |
| Replace each constant by an unmodifiable one | Arrays and the program's own classes have no such form, and a lambda's captured fields cannot be set. |
| Guard every instruction whose declared type could reach a constant | Chosen. |

**How it works.** After `define`, `Survey` walks the static fields and all that the runtime was given, and lists the objects that can change. If there are none, the program runs as it is.
Otherwise it is loaded again, with `Guards` at the stores and calls of just those types. A guard compares identities, and throws before the change, at the line that makes it.
Nothing is shared but read-only tables, so partitions need no lock, and a batch pays nothing.

- A call that may change nothing, such as `removeIf`, is tried on a shallow copy. That is now sound, since the elements are guarded too.
- An iterator, a sublist or a key set of a constant is handed out as a read-only view (`Views`). 0.6.0 put each in a weak set instead.
- The JDK hides what `Comparator.comparing` or `andThen` were given, so those calls note it during setup.
- The list of what the JDK changes (`Mutators`) was checked against every allowed method with an array, a buffer, an `Appendable` or a generator among its parameters.
- `HiddenState` stays, at two thirds of its size, to refuse the plain cases in `deploy`.

**What an outside test then found.** A model tried 55 more routes on real processes, and five got through. In each, the JDK made the change for an object that no guarded call had been given.

| Route | Now |
|---|---|
| A collector that an initializer made, or whose accumulator is called directly. Reading for more of the kind added `groupingBy` into a shallow copy of a constant map. | Every collector from `Collectors` asks before it fills a container (`GuardedCollector`). That replaced the check of its supplier, and costs a lookup for each element in programs with changeable constants. |
| The JDK steps through a constant iterator that the program returned, or clears an `entrySet`. | Such returns are guarded, those of method references too. |
| `andThen` on constant statistics | It counts as a change. |
| A stream, a collector's hidden state, or such a chain of consumers as a constant | No use leaves it as it was, so `deploy` refuses it. One that is deployed already is not guarded. |
| The first `BitSet.clone()` trims the original. | The survey makes that first copy. |

**Cost.** Meridian has no changeable constant, so it has no guard on a store or a collection. The relay of `scripts/tiny-tasks.sh` has two, both in a constructor that only `define` calls.
A program with such constants loads twice, which took the relay about 0.1 s.
In two alternating pairs on 7 shared cores, `short-relay` ran 2.07 and 2.20 million tasks a second on 0.6.0, and 2.10 and 2.20 guarded; `short-hot` 1.89 and 2.03, and 1.92 and 2.12. One rule's body, best of 12 rounds, on a busy machine:

| The body | 0.6.0 | Guarded |
|---|--:|--:|
| 10,000 stores to its own `int[]`, beside a constant one | 1.6 µs | 1.7 µs |
| The same, if both have one length | 1.5 µs | 1.4 µs |
| One `get` from a constant map of 262,144 entries | 6 ns | 5 ns |
| 100 adds to its own list, beside a constant one | 0.7 µs | 0.9 µs |
| 100 loops over a constant `EnumMap` of three | 2.8 µs | 4.2 µs |
| 100 loops over a constant `TreeMap`'s keys | 1.1 µs | 4.9 µs |
| 100 sublists of a constant | 0.2 µs | 3.8 µs |

**What failed.** The first guard for arrays filtered by length, and then asked a hash table. An own array as long as a constant took 50 µs in the second row, since the loop lost its vectors.
Two slots for each length made the test one that the compiler moves out of the loop. With three constants of one length, [a loop remembers its own array](bugs/copied-table-parks-task.md).
Asking `Proxy` for its class at each view cost 120 ns, where a kept constructor costs 40.

At first a program with constants no longer shared its classes among spaces, so each deploy of one jar began on cold code. `Constants` now keeps the objects of each `define`.

**Identities.** The same rewriting turns `hashCode` and `toString` to `Identities`. A constant hash for every plain object would have made hash tables of them quadratic, so it applies only while the program itself asks.
`deploy` still compares the keys with those of a copy that hashes as plain Java does, since clients compute them so.

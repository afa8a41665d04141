# Streams were five times slower, and tasks that had fired were parked

**Found by** a test of this round's fixes on real processes, by a model.

**How it showed.** A sum over nested ranges took about a second on 0.3.0, and was now parked for taking over five.

**Cause.** [Making rules stoppable](known-H1.md) put a stage with a counter behind every range, and a read of the [reserve](../whose-memory.md) before nearly every call into the JDK.
Each is cheap, but keeps the JIT compiler from optimizing its loop.

**Fix.** `Ranges` checks once in 1,024 numbers, outside the inner loop. A stream whose elements come from the program's own lambda gets no stage, since the lambda has the checks.
`Hoarding` leaves out calls that keep nothing, and looks at boxes and records of numbers only where they are stored in an array or returned. Heaps under 256 MiB count as before.

| Seconds of processor time, best of two, on a very busy machine | 0.3.0 | Before | After |
|---|--:|--:|--:|
| Nested ranges, 1.2 billion steps | 0.4 | 3.3 | 0.6 |
| The sum of a billion longs | 0.4 to 0.6 | 2.1 | 0.4 |
| `range(..).filter(..).count()`, 700 million | 0.6 | 1.5 | 1.0 |
| `range(..).anyMatch(..)`, 500 million | 0.2 to 0.4 | 1.6 | 0.7 |
| `HashMap.get`, 200 million | 0.5 | 1.0 | 0.5 |
| `String.charAt`, 1.2 billion | 0.5 | 2.7 | 0.6 to 0.9 |
| `ArrayList.add`, 200 million | 0.5 | 0.9 | 0.8 |
| A regular expression over 42 MB | 0.9 | 1.4 | 1.1 |

Splitting the JDK's own range into parts was tried first. Its recursion kept nested ranges from being inlined, and they took 2.2 s.

**Cost.** A store into an array of objects now reads the reserve. A stream of numbers that only the JDK's methods work on is stopped up to 1,024 elements late, where it was 16.
Loops that add to a collection still pay a nanosecond or two a step.

**Test.** `CheapChecksTest`, and four more cases of `BudgetTest.aTaskCannotOutlastOrSwallowItsBudget`.

# A rule that worked on a copy of a constant table was parked

- **Found by** an outside tester of 0.7.0, a model.
- **How it showed.** A rule copied a constant `int[1000][1000]` and relaxed the copy's rows. That took a quarter of a second on 0.6.0, and ran past a task's limit on 0.7.0.
- **Cause.** Each store to an array [asks whether that is a constant](../guarding-constants.md). Two slots for each length answer at once, but with more constants of that length each store made two hash lookups, and the loop lost its vectors.
- **Fix.** Each store in a loop has a *memo*: a spare local variable with an array that is known to be the task's own (`LoopStores`). If the array is `row` or `rows[i]`, and the loop changes neither variable, the memo is filled before the loop. Otherwise the store fills it. A memo is compared by identity, so safety does not rest on that analysis.
- **Test.** `ConstantsTest.aLoopLooksUpEachOfItsArraysOnce`. Its list of changes also has seven loops that go from an own array to a constant.
- **Cost.** A guarded store in a loop is 5 to 25 bytes longer, for at most 32 stores of a method under 4,000 bytes.

| Nanoseconds of a worker for each store, in two tasks of 500 million | 0.6.0 | 0.7.0 | Now |
|---|--:|--:|--:|
| `row[j] = …` | 0.12 | over 10, and parked | 0.15, 0.16 |
| `copy[i][j] = …` | 0.12 | the same | 0.8 to 1.2 |
| `copy[i % N][j] = …` | | the same | 2.9 |
| `copy[i][j] = …`, where no constant has that length | | 0.13, 0.17 | 0.13, 0.13 |

**What failed.** The first form filled a memo whenever its variable was assigned, and left `copy[i][j]` to the store, at 7 ns. A memo that the loop may write is not invariant, and the compiler neither peels nor vectorizes a loop with a call in it.
That form could also have passed an object to a call before its constructor, which the verifier refuses.

**What is left.** The second row stays six times slower than in 0.6.0, since the compiler does not give that loop its vectors back. A loop that goes to another such array at every store still pays for each lookup.

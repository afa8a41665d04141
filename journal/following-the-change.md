# Work follows the change, not the crowd

## The problem

Three everyday rules cost what was waiting at their key, and not what had changed. A change woke every task that waited on the
key, and each tried every tuple there. A task that named a table's key on another partition borrowed all its rows.

## Options for guards

| Option | Verdict |
|---|---|
| New methods, such as `takeEqual(leftField, rightField)` | Simple, but the programs as people write them stay slow, and nobody learns why until production. |
| Group waiting triggers by the fields that the guard reads, and try one of each group | Any guard works, but it gains nothing where amounts differ, and nothing for a join. |
| Stop at the first waiting task that fails | Wrong: a smaller order behind it can ship, and the space would be called finished. |
| Read the guard's code for a comparison of one side with the other | Chosen. |

Only the last was built. `TestReader` follows the one path of a lambda that does not return false, and collects what must hold on
it. The result, a `Gate`, is a necessary condition and no more: the real guard still decides. So a shape that it does not know
costs time, never an answer, and `GatesTest` holds each gate against its guard on extreme values.

A lambda cannot say where its code is. Making the API's tests serializable would have broken stored programs, and rewriting
lambdas at deploy would have left the simulator's programs out. `TestSite` notes the caller's bytecode offset and looks at the
instruction before it, when a gate is first needed.

A task joins a `Crowd` exactly while its gate is shut. Thresholds are in a treap by age that knows the least amount below each
node, since a map by amount cannot give the *oldest* order that fits without a walk over the amounts. A change wakes one task,
and its settling wakes the next. Waking all that fit would not do: one unit fits each of 200,000 orders for one. That is
sound only because the whole crowd has one key, so its members would have waited behind each other anyway; it is why a trigger
at another key than its input gets no index. Tasks that need rounds wake two each, so their rounds double.

The indexes are caches in the leader's heap, outside the memory account, like the blocked tasks themselves.

## Options for a large remote key

Fetching a missed row while the round holds its keys saves a round, but a round is decided in one entry, and its other tasks would
wait too. Instead the owner lends the first 256 rows. An attempt that looks beyond them is void, and its task asks for those rows in
the next round. It runs on after a missed `find`, and the tasks behind it in its lane are rehearsed, so that one more round serves
all. Looks that depend on each other get the whole key after three rounds. The price is a second round for a task that walks a key of
over 256 rows.

## Figures

Milliseconds from a write to the end of `await`, on three nodes and their client in one virtual machine of 8 cores, one run each.
About 5 ms of each is the two calls. The first three are means of the cases that showed the problem. The others are medians of 40,
of rules that were written afterwards and run once.

| Pattern | Sizes | 0.2.0 | Now |
|---|---|---|---|
| One restock beside waiting orders | 100; 20,000; 200,000 | 9.0; 24; 397 | 7.8; 7.2; 5.8 |
| One pair beside unmatched tuples on both sides | 10; 500; 5,000 | 9; 68; 1,409 | 11; 14; 11 |
| One `find` in a remote key | 10; 20,000; 200,000 | 13; 21; 89 | 9.4; 12; 10 |
| A random `double` below a row that comes and goes | 100; 20,000; 200,000 | 6.6; 24; not run | 6.7; 10; 5.5 |
| A permit for waiting jobs | the same | 8.5; 22; not run | 5.9; 6.7; 4.6 |
| A join on a string and a number, in `when` | the same | 11; not run | 5.2; 6.0; 6.2 |
| A range of 20 rows at random in a remote key | the same | 13; 21; not run | 11; 20; 12 |

The index has a price when everything fires: shipping all 200,000 orders at once takes 0.57 s, against 0.30 s.

# Nested records gain fields

A fleet's back end could not add `tip` to `Order`, since other tuples held an `Order`, and the refusal told it to add fields at the end, as it had.
A tuple's bytes end where its writer's fields do. A nested record's bytes have no such end: the next field follows at once.

| Option | Verdict |
|---|---|
| A length before each nested record | It helps no stored tuple, and every type would pay. |
| Rewrite all tuples at the deploy | The space waits for a time that grows with its data, and older clients, backups and waiting writes still have the old form. |
| A mark before a record in its new form | A record that starts with a `double` or a UUID can start with any bytes. A client that has not heard of the deploy would misread it. |
| Keep the old form, and put the added values at the end of the tuple | Chosen. The others were not built. |

Each deploy that grows a field's records adds one stored field to the layout, an *extension*, named like `order+`. It holds the added values in the order of their records, without the defaults at its end.
So a tuple without tips gains one zero, which is what a new top-level field looks like. Older readers, takes that must lose nothing, writes that wait for the switch, and repeats under a key already knew what to do with that.
The price is that a field's index in its record is no longer its place in the bytes. `StoredFields` maps one to the other, and any code that cuts bytes must ask it.

## Whose tip is it?

An older writer keeps a row's unknown fields, since the key says that it is the same row. Nothing says that of a nested record. Carrying tips by position would give a van's next order the last one's tip, or shift a list's tips by one.
So they are carried only if the field's known bytes are unchanged. Otherwise a rolled-back rule or merge is parked.

At first a client's write of a changed field got defaults, as if its records were new. That was wrong: an older client that appended one order to a van's list erased the tips of all the others, and was told nothing.
No older writer can do that to a top-level field. Such a write is now refused, if the stored row has a tip and the written field still holds an order. An arrival at a merge that keeps the last tuple is parked likewise.
The refusal depends on the row, so it is a kind of its own, `CONFLICT`. With `INVALID`, a client would conclude that no other copy of its call can succeed.

In a space with runs, a write is acknowledged before it meets its row. Only the last of these was built.

| Option in runs | Verdict |
|---|---|
| Check against the row as it is | The present run, or a write that waits, may add a tip afterwards. |
| Let the write wait for the run's end, as a take does | It would need the waiting writes by row, and would change their order. |
| Refuse every row that lacks the added field | After a rollback, no client of that program could write the table. |
| Refuse the deploy, for tables | Chosen. Records in bags can still grow there, since an arrival can be parked. |

## Cost

The codec rearranges the plain codec's bytes by the layout's text, so the generated codecs, and all types that have not grown, are as they were. These are thread CPU times for a van with a list of orders, the best of 8 rounds on a busy machine.

| Orders | Type | Bytes | Encode | Decode |
|--:|---|--:|--:|--:|
| 1 | had `tip` from the start | 18 | 19 ns | 67 ns |
| 1 | gained `tip` | 19 | 264 ns | 222 ns |
| 1,000 | had `tip` from the start | 16,940 | 36 µs | 33 µs |
| 1,000 | gained `tip` | 16,942 | 143 µs | 122 µs |

Generating the rearrangement with the record's codec should remove most of that. It has not been tried.

## What went wrong on the way

- An existing test caught that `User.Id(number)` could be replaced by its namesake `Shop.Id(number, branch)`, which looked like growth. The types must now pair up one to one.
- Rows in place are patched at their arrays' offsets, which the rearranging moves. `Rearranged` maps them back.
- An enum may gain a constant in one form of a field and, after a rollback, another in an earlier form. All forms are compared with each other.

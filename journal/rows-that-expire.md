# Rows that expire

## The problem

A model ran 0.6.0 as a payments platform would, and could not shed history. The manual advised a timed rule for each row. That costs a trigger and a task for each, about as much as the row,
does nothing for rows that are stored already, and cannot be deployed on a full space.

## Finding the rows

| Option | Verdict |
|---|---|
| A timer for each row | It is what users had. |
| A sorted index on the time | It finds due rows at once, but adds an entry to each row and each write, and cannot be built in a full space. Not built. |
| **Each leader walks the table** | Chosen. It stores nothing, and a new leader simply begins again. It reads the field from the row's bytes, so none of the program's code runs. |

A walk begins every hundredth of the age, from a second to a minute. Looking is held to a quarter of a core for all of a node's replicas, of which it leads a third. Removing is not counted, since it follows the input.

## Removing them

In a free-running space a leader removes what it has found in the same batch. In runs, tuples change only in a run, so it leaves a list of places in the inbox, and each row is judged again when that is let in.
0.7.0 put the list under the partition's own next run, since nobody had been promised one. That was wrong: see [an expiry's turn](an-expirys-turn.md).

A range of keys would be smaller than a list, but its rows would be walked twice, and nothing would bound the time of one edit.

A row that is lent to another partition's task is passed over until the next walk. With that check taken out, all three free-running seeds of `RowExpiryTest` lost a change or moved a row twice.

## Moving them

The bag must have the table's keys, and the tuple its row's key. A move is then one step on one partition. Any key would have needed channels, tiers and pauses, as a lease's outputs do, and a rule on the bag can pass tuples on anyway.

A move frees nothing. So a full space moves rows only while the bag holds under 128 KiB on that partition, and whoever drains the bag sets the pace.

## Guards

- The time is the one that rules with `at` use, which one fast clock cannot advance.
- An added `Instant` field reads as the epoch in every stored row, and in every row that an older client writes later. The deploy's count would show the first, but nothing would show the second. So the epoch never expires.
- A deploy counts the due rows on a snapshot, and only if an expiry is new, shorter, by another field, or deletes what was moved. The count reads the whole table through the client. At first it took no hold, since it only asks, and so [missed rows](bugs/expiry-guard-misses-rows-in-runs.md).
- `restore --paused` pauses expiries too.

## Measured

Three nodes shared seven busy cores, with 12 partitions and 3 million rows of about 35 bytes. Each case ran once, over HTTP and the command line.

| | Free-running | In runs |
|---|--:|--:|
| The deploy that counts a million due rows, and refuses | 4.4 s | 4.2 s |
| Deleting that million | 3.6 s | 4.2 s |
| Moving the other two million, with a node killed as it began | 3.8 s | 3.7 s |
| Cores of the idle cluster, without an expiry and with one of 90 days | 0.15, 0.20 | 0.18, 0.12 |
| Rows held at 40,000 a second with an age of 5 s, over 30 s | 226,000 to 229,000 | 220,000 to 225,000 |

The idle figures differ by less than their noise. The bag held exactly two million tuples both times.

# Searching by a field without holding up tasks

## Problem

Timing each verb on 1,000 and on 10 million tuples showed that every keyed verb was flat, and that three were not.
With 12 partitions on three nodes, 16 cores, in ms:

| On 10 million, in Java | Before | After |
|---|--:|--:|
| read by another field | 293 (HTTP 469) | 62 (59) |
| count by another field | 93 | 51 |
| take by a field that nothing matches | 397 (508) | 118 (115) |
| scan all | 2,507 (5,308) | 1,524 (3,277) |

The take was the worst, because it searched on the leader's own thread. For that long the partition ran no task and
answered no call, and a take that waited did it again every five seconds.

## Where the search runs

| Option | Outcome |
|---|---|
| The client searches a snapshot on the reader pool, then claims at the key it found | Not built. Racing takers all find the same first match. The key must go into the logged steps of an idempotent take. A waiting take must start to listen before its snapshot is cut, and again after each gap. |
| The leader forks its store and hands the search to the reader pool | Not built. It needs a way back into the partition's mailbox, and a second search when the match has gone. |
| **The leader searches a stretch in each batch, and remembers the position** | Chosen. No message changed, and "none" still comes from a snapshot, as before. |

A first look covers about 1,000 rows, so a common match is answered in the batch that it arrived in. After that the
oldest search goes on in stretches of about 19,000 rows, for a quarter of a busy leader's time. Past 32 at a partition, more are refused as busy. The stretch shrinks with the queue limit, so the simulator's tiny limits
make it an everyday event; its random workload now takes by a field as well.

The first version gave one stretch to each batch, with the searches taking turns. That was wrong twice: a busy partition's
batches are long, and with turns every search ends last. On one partition of a million rows beside endless tiny tasks, in ms:

| | One search | First and last of 16 at once |
|---|--:|--:|
| One stretch a batch, in turns | 1,361 | 19,465 and 19,481, which is past the time at which a client sends its call again |
| **A share of the time, oldest first** | 223 | 133 and 1,848 |

One race needed care. A match can arrive behind a search that is under way, and a read that then settled down to wait
would never hear of it. So a search in progress tests arrivals too, and one that was overtaken answers empty, which makes
the client ask again.

Beside a client that took by a field without pause, another's single writes:

| | Takes in 10 s | p50, ms | p99 | Worst |
|---|--:|--:|--:|--:|
| Whole search in one batch | 14 | 0.8, 0.7 | 7.2, 4.1 | 336, 134 |
| In stretches | 66 | 1.0, 0.8 | 10.5, 5.1 | 136, 15 |
| With the share of time, on a quieter machine | 107 | 0.8, 0.7 | 9.6, 3.8 | 96, 10 |

Each pair is two runs of five seconds, the first with the search's code still cold. The p99 did not improve, at five
times the searches or more. Twelve partitions searching at once fill the cores, which is the likely cause; it was not profiled.

## The cost of a row

A profile of a count put 35% in a method handle that the JIT could not inline, and 13% in the guard around the program's
code. `Sieve` now compares the field's bytes, and only a tuple that passes is decoded.

The wrong guess was that equal values always have equal bytes. A record's constructor may tidy a field, and an older
program, or a client's look-alike record, may have stored the untidy form. So the sieve reads the constructor's bytecode, and
uses only fields that it stores as given. An added field that an old tuple lacks passes too.

What remains is mostly walking leaves and copying each row out of its page. Testing it in place would need a second
kind of visitor in the store.

## Wasted turns in the client

A page ends after 500,000 rows examined. The client asked all partitions for a first page at once, but for each second page
only in its turn, so a read of one rare match ran mostly on one core. Now each partition goes on by itself while matches are
rare.

A scan's stages (search, decode, JSON, the caller's parser) took turns, and a profile showed no hot spot. From the second
page on, the client fetches the next while the caller has this one: HTTP went from 4.6 to 3.3 s. Reading several partitions
at once would gain more, at the price of a page of memory for each.

## Takes in runs, and `explain`

These two were at first left in one piece. A take in a space with runs must see a finished run, so it happens as the next
is admitted, and that is one batch.

| Option | Outcome |
|---|---|
| Hold the admission open over several batches | Not built. Writes would be saved meanwhile, but every run would still wait for the whole search. |
| **Scout in the live tuples while runs go on, and take from the stretch that was found** | Chosen. An admission looks at one stretch for each take. |

A scouted match may be gone by its run, and then the take searches on. It may also miss one that appears behind it. That
costs nothing in correctness, because an empty answer from a partition never proved anything: the client's "none" comes
from a snapshot. `explain` joins the same queue of searches, and keeps its matches from stretch to stretch.

One node on 8 busy cores, one partition of 4 million rows. One client searches without pause, and another writes a row and
waits for its run. Two runs of three seconds each:

| Beside | Searches | The other's runs | Median, ms | Worst |
|---|--:|--:|--:|--:|
| takes, in one piece | 21, 22 | 21, 22 | 143, 124 | 201, 199 |
| takes, scouted | 18, 19 | 345, 345 | 6.0, 6.2 | 21, 21 |
| explains, in one piece | 27, 25 | 13, 12 | 232, 231 | 319, 318 |
| explains, in stretches | 21, 23 | 262, 224 | 8.9, 10.3 | 29, 26 |

The change also showed a fault in the share of time. It was counted from the end of the last search, however long ago, if a
search began at the end of a batch. So a waiting read could take up to 100 ms of the next batch.

## What was left

- A read or take at an empty key of a bag takes 3 ms against 0.3 to 0.7 for one that finds its tuple, at either size. It was
  reported as 7 to 31 ms, on an overloaded machine. It needs a version opened and closed, which is several commits in a row.
  Skipping that for bags that no rule emits to would need a proof from the bytecode, and a lease's outputs can go to any bag.
- A program that needed an index kept a table keyed by that field, until [secondary indexes](secondary-indexes.md) came.

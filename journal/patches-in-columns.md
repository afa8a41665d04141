# Patches in columns

**Problem.** A patch is written once and applied four times: by its leader, two followers and each mirror. That took about 11 of an update's 41 µs.
The plan was to [count repeats](patching-rows.md), since that leaves 37 to 55% of a wide cell's bytes.

## What real patches are

`Survey` on 10 million edges, in runs of 12,000 updates. An update changes 100 words in 27 cache lines, by 14 different amounts.

| Level | 0 | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|--:|
| Words in a patch | 37 | 47 | 134 | 750 | 5,100 | 14,600 |
| Words side by side that change alike | 1.2 | 1.4 | 1.5 | 1.7 | 2.0 | 2.3 |

So counting helps only the top of a large graph. And a step of the first form took 13 to 16 ns *with its row in the cache*: it is bound by decoding, and not by memory.

## Options

Nanoseconds for each changed word, over 110,677 real patches, on busy cores with the forms in turn. Rows out of the cache fill 1.8 GB.

| Form | Bytes | Apply, row in the cache | Out of it | Write |
|---|--:|--:|--:|--:|
| The first: a byte a step, with escapes and a hashed cache of amounts | 100% | 16 | 20 | 17.5 |
| The same, reading the row's lines first | 100% | | no gain | |
| A byte a step, with gaps and amounts in columns of their own, and no branch ("Try patches with steps of one byte and no branches") | 99% | 8.7 | 14.3 | 17.4 |
| Two bytes a step, and a new stretch for every four repeats or more ("Try steps of two bytes, with a stretch for each run of repeats") | 129% | 9.3 | 13.6 | 16 |
| **Two bytes a step, or three with a count where the writer knows of repeats** | 144% | 6.6 | 10.6 | 14.2 |
| Its bare loop, with no checks and no counts | 147% | 3.8 | 7.5 | |

With counts, on the upper cells of a grid of 4 million edges, it takes **61% of the bytes**, and 9.5 ns for 12.5. In the two widest levels it takes 57% and 46%.

The chosen form saves some 40 ns for each word over one write and four applications, so 2 to 4 µs an update. Its extra bytes in small cells cost an estimated 0.6 µs.

**Wrong guesses.** That a count is free: ending a loop and starting another costs 80 ns, as much as twenty steps. So a writer does not look for repeats.
It counts those that a task states with `InPlace.Ints.add`, as wide cells do, and those in long arrays. And that removing branches would be enough: with one byte a step, the arithmetic that replaces them is 40 instructions.

## Long arrays

At first only stated repeats were counted. A replay of the top of 160 million edges, with cells of 350 to 1,160 vertices, then showed *more* bytes than before, since the smaller of those cells set their times one by one.
So an array of 16,384 words or more now has its repeats found. The three builds ran side by side, and had the same checksum:

| | Bytes of patches | All tasks of a run of 11,000, and of 4,000, ms |
|---|--:|--:|
| The first form | 100% | 211, 151 |
| Stated repeats only | 115% | 212, 149 |
| **And those of long arrays** | 64% | 202, 153 |

## Both forms stay

The new form is written at level 7, and only for rows that a task changes in place. Comparing two rows still gives the first form, whose last word may overlap the one before.
Such patches are rare, and this way entries, loans and pushes need no level. Every reader takes both, by their first two bytes.

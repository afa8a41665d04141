# Lines that repeat

## The problem

[At two billion edges](where-the-time-goes.md), the top's entries had 1 to 2 MB and took 25 to 34 ms to commit, which was all network. An entry holds the patches of four rows, and the shifts for the parent.

A change in a cell moves a block of its clique by one amount, so a row mostly changes as the one above did. [That was known](wide-cells-in-tiles.md#what-the-top-looks-like), and not used.

## Options

The data is from runs of 70,000 updates on a third of `generated:2000000000:31`.

| Shifts sent up in one run | Level 5 | 6 | 7 | 8 |
|---|--:|--:|--:|--:|
| As they were | 178,000 | 163,000 | 88,000 | 67,000 |
| Second differences | 109,000 | 60,000 | 31,000 | 16,000 |
| Shifts of the difference from the row above | 63,000 | 36,000 | 19,000 | 9,800 |
| **Shifts, and counts of those that repeat the row above** | 49,000 | 31,000 | 16,000 | 8,400 |

| Patches of rows over 2 MB, 1.6 million steps | Bytes | Write, ns a step | Apply |
|---|--:|--:|--:|
| [In columns](patches-in-columns.md) | 100% | 24 | 22 |
| The same, deflated | 30% | 58 more | not timed |
| **Steps, and counts of those that repeat earlier ones** | 21% | 20 | 31 |

A patch does not know a matrix's width, and rows of arcs get shorter one by one. So its writer finds repeats by a hash of the step, within the last 1,024.
It is used where a task has added to 1,024 stretches or more. Shifts need no format level, since the rules that read them are those that write them, and older rules refuse the data's version.

[On real nodes](a-task-in-parts.md#on-real-nodes) the entries of levels 6 to 11 fell from 6.5 MB a run to 1.0, and their commits from 334 ms to 110. The two forms were not timed apart.

**The price** is that applying a step takes two fifths longer, at each replica and mirror.

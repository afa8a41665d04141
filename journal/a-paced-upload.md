# A paced upload

## The problem

With [gates](a-switch-through-gates.md), a release of 50 million edges under 40,000 updates a second still missed the limit on acknowledgements: their p99 was 129 ms, against 100.
Nearly all the slow seconds were in the build. A loader with room for all regions cuts them together, and then uploads the whole map in one burst, with four batches of 256 tuples always in flight.

## What was tried

These had 6 million edges, three nodes, 8,000 updates and 1,000 lookups a second, on eight cores shared with other work. One run of the driver took in nine uploads, whose settings took turns, and each map was then given up.
The loader had a session of its own at niceness 10. A delay is one second's p99 of acknowledgements, in ms, and each upload has its own figure.

| Batches in flight | Tuples in each | Rest, in times the batch took | Seconds | Median second | Worst second |
|--:|--:|--:|--:|--:|--:|
| 4, as before | 256 | 0 | 6, 9, 7 | 64, 42, 45 | 77, 65, 69 |
| 1 | 256 | 0 | 6, 11 | 38, 40 | 54, 70 |
| **1** | **256** | **3** | 14, 16 | 26, 27 | 45, 35 |
| 1 | 64 | 3 | 43, 28 | 25, 19 | 51, 35 |

The median of all other seconds was 29, and that includes the loaders' reading and cutting, and the deletions.

One batch at a time did little by itself, and the upload took no longer. The rests made the difference. Smaller batches doubled the time again, for a gain within the noise.
A fixed rate of bytes was not built, since no one rate suits every disk, while rests grow when the cluster is slow.

A larger cluster gets a batch in flight for every three nodes, and at most 16. With their rests, those come to the four of before. That was not measured.

## A fault in the measurement

The runs at 50 million edges meant to give the loader only spare cores, by `nice`. But Linux [shares the cores among sessions](sharing-the-cores.md), and the loader was in the driver's,
which weighs as much as all three nodes. It now has a session of its own. So later runs differ from those in two ways, and part of the 129 ms may have been the loader's own work.

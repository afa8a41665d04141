# Paced runs

## The problem

A run started as soon as the last had ended, and each repaired the upper cells again. So the nodes took 2.7 cores for 5,000 updates a second, 7.3 for 40,000 and only 10.7 for 200,000.
Any saving bought more runs, and not idle cores.

## The design

A program says how much freshness it can spare, with `rules.pace`. The runtime cannot guess that, so other programs are not paced.

Three kinds of caller must not wait for the pace.

- **Whoever asks the coordinator for a run:** a fresh read, an `await`, a deploy. It already noted the newest run that was asked for.
- **A take, and writers whose inbox is filling.** Only their own partition knows, and a report says only that it wants a run. Reports are frozen, so the leader sends a new signal, `Hurry`, straight to the coordinator.
  If that is lost, the run is merely paced.
- **A lone write.** A least time between two starts would delay the second of two closures that an operator makes one after the other. A bucket of tokens only moves that to the ninth.
  Instead a run is paced only if it was already wanted when the last one ended. A writer that waits for each run is never paced, and a stream always is.

## Figures

50 million edges, three nodes on a quiet machine of 32 cores, 20,000 lookups a second, 12 s at each rate, before [the journal of patches](a-journal-of-patches.md). Each cell is the nodes' cores, the freshness p99 and the acknowledgement p99 in ms,
for each of two runs. The 40,000 came first, on cold nodes, which later proved to cost about a core more than warm ones.

| Layout | Pace | 5,000 a second | 40,000 | 200,000 |
|---|---|---|---|---|
| no tiers | none | 2.7, 50, 14; 2.8, 63, 17 | 7.4, 196, 48; 7.2, 185, 45 | 10.4, 444, 95; 11.1, 582, 103 |
| no tiers | 8 lengths, at most 400 ms | 1.4, 465, 23; 1.1, 442, 22 | 5.4, 606, 69; 5.2, 590, 68 | 9.8, 979, 167; 7.9, 725, 86 |
| a door | none | 2.6, 49, 12 | 7.4, 216, 32 | 9.5, 807, 103 |
| a door | always 400 ms | 0.9, 483, 14 | 3.8, 631, 36 | 7.6, 913, 50 |
| a door | 8 lengths, at most 400 ms | 0.9, 479, 17; 0.8, 475, 15 | 3.6, 623, 34; 3.8, 643, 38 | 7.5, 930, 79; 7.7, 934, 57 |
| a door, 18 partitions | the same | 0.9, 479, 15; 1.0, 473, 17 | 4.4, 614, 40; 4.4, 610, 50 | 8.2, 799, 64; 8.3, 823, 57 |

Two rows have one run here, because during the other the virtual machine waited 1,020 s for its host's CPUs. Those had, at 40,000 and 200,000: 6.2, 1,081, 330 and 7.6, 2,081, 247 without a pace;
5.0, 1,720, 266 and 8.8, 2,343, 614 with the fixed one.

- A pace alone saves two cores at 40,000, and makes acknowledgements worse, since each run is longer.
- A door alone saves nothing. With the pace it saves 1.6 cores more, and halves the acknowledgements' tail.
- A pace of 400 ms misses the aim of half a second, so Meridian says 250.

## The wrong guess

A pace of eight times the last run's length was meant to keep a light load fresh. It behaved just like the fixed one, even at 5,000 a second: a longer wait gathers a longer run, which asks for a longer wait,
until the limit ends that. The factor is now four. Both variants are `RunPace.LENGTHS_APART`; a large value gives the fixed pace.

## The pace as shipped

One run of `tools/storms.sh pace` on 32 quiet cores: 50 million edges with shuffled ids and two far hubs, 40,000 updates and 50,000 lookups a second, and 12 s for each row.

| | Nodes' cores | Each second's freshness p99, ms | Acknowledgement p99 |
|---|--:|---|---|
| Four lengths, at most 250 ms | 3.7 | 430 to 518 | 22 to 59 |
| With 5,000 more lookups a second that are not `stale=ok` | 6.1 | 156 to 288 | 19 to 39 |

Such lookups end the pace altogether, so it is worth 2.4 cores. They waited 142 ms at the median and 469 at p99, from a client in Python whose own queue is included.
Once the load had ended, a closure showed after 15.8 ms at the median of 50, and 29.6 at p99. Its edge was one of a random street, so it need not have reached the root.

## A pace that follows the load

At 40,000 updates a second most of the nodes' time still went on repairing the same upper cells four times a second. A longer pace saves that, but at 200,000 a run takes half a second, and the same pace would miss the limit of 1 s.

A row waits for its run and then for that to end. So the pace now keeps *the sum* within twice the program's figure: a run that takes longer than the pace shortens the wait by its excess, down to half.
For that, runs that overlap are timed too. Short runs are two lengths apart, rising to four, since little is saved there. With a pace of 400 ms against the old rule's 250:

| The last run took, ms | 10 | 50 | 100 to 400 | 500 | 600 or more |
|---|--:|--:|--:|--:|--:|
| The next began after | 40 | 200 | 250 | 250 | 250 |
| It now begins after | 22 | 150 | 400 | 300 | 200 |

A second figure in the API, for the freshness that is wanted, would have let the pace be 500 ms at 40,000. It was not built, for about a tenth of the nodes' time.

**Meridian's pace went to 400 ms, back to 250, and to 400 again.** It saves 12 to 15% of the tasks. Two runs at 200,000 missed the limits with it, but [the checkpoints were to blame](checkpoints-in-step.md).

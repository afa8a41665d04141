# Following the top

## The problem

At [two billion edges](two-billion-edges.md) each of sixteen regional services followed the whole top. In a new run at 40,000 updates a second, each received 28 MB of patches
and allocated 1 GB a second. A lookup across the country took 11 ms at the median, and those set the p99 of pairs. The top also grows with the count of regions, so more services would each have had more of it.

## Holding less of it

A route's far end climbs only through the cells above that end, and that end's service holds those anyway. So a service now follows the times of just the cells above its own region.
It asks for the far labels at the highest cell that it lacks. The errand is the old one with a higher cell, so services of 0.4.0 can answer it, though they fetch rows for a path.
Shapes and places never change, and all still hold those of the whole top, so positions and traffic need no new question.

| It costs | Because |
|---|---|
| A path can take several rounds of questions | A service passes on the parts that lie under cells which it lacks too. The cells get lower, so this ends. |
| Two near places on either side of a high cut take longer | Both climb without a bound until they meet. |
| Tables, isochrones and open cells fetch other regions' wide cells | They already fetched those regions' lower cells. |

The first version took every vertex to be at home in a leaf. A cut's vertices are at home in the cell that it splits, and the random test caught their reading a row that was not held.

## Far lookups

| Change | Why |
|---|---|
| **A search that has waited stays on its thread** | It used to ask for the far labels, climb, find the next cell too wide for a brief search, begin again on a search thread, and ask a second time. This was found by reading. |
| The near end climbs while the far end's service does | Each side is about four million times to read, by the sizes of the cells. |
| The labels that come in give a bound before the common cells are swept | The old bound needed a step below on both sides, which a far start no longer has. |
| A path's passages are asked for together | Each is treated as not found, so the search goes on to any other candidate. If nothing at hand has the hop, it leaves a gap for the first region that does. A hop of no time still waits, since it must be the lowest. |

None of these was timed alone. In the next run at two billion edges, on other machines and with other changes too, the median across the country was 8.0 ms instead of 11.4.

## Patching without encoding

A patch applies to bytes, so a row was encoded, patched, decoded, encoded again and compared. `SplitValue` is an encoding whose arrays of ints and longs stay arrays. The patch goes straight into
a copy of each array that it touches. If it alters a length, or the record would not give the same bytes back, the old way takes over. A constructor could sort an array in place, which no cheap test of
the result would show, so its bytecode must call nothing and store no element.

These are ms of one thread for a run, on a third of the real top: 60 cells and 103 MB. Each figure is the median of 21 in one JVM, on a busy machine. The small rows are 20,000 of 5.6 KB.

| Updates in the run, and MB of patches | 6,000: 0.25 | 20,000: 0.9 | 100,000: 4.4 | Small rows |
|---|---|---|---|---|
| Before | 31, 24 | 34, 27 | 41, 40 | 62, 68 |
| **Split** | 8, 12 | 14, 19 | 25, 40 | 64, 70, which are not split |
| The floor: patching bytes in place, as a node does | 3, 4 | 11, 11 | 31, 31 | 23, 23 |

So the copy takes about 6 ms of those, and in a large run decoding the patch is nearly all.

| Also tried | Result |
|---|---|
| Splitting small rows too | 43 to 69 against 40 and 47. It starts at 16 KB. |
| One loop over the patch, with an interface for both kinds of row | In place, 37 and 38 against 29 and 31 in the largest run. A test of the row's class costs nothing: 34.4 and 32.8 against 34.4. |
| Decoding 32 or 128 steps at a time, so that their waits for memory overlap | No gain in the smaller runs, and 33 to 39 against 26 in the largest. |

**Reusing old arrays was not built.** A regional service keeps about five runs, so an array that came free would need five patches, which costs more than the copy in all three columns.
A reader would also have to say when it is done with a row, and one that forgot would give wrong answers. The garbage that is left is one copy of the cells that a service holds.

## Patches can hold up lookups' packets

A model tested the old guess, with no service in it. Two network namespaces were joined by a link of 1 Gbit/s, which is a guess at the tunnel's rate. Plain TCP connections sent each run's bytes in three bursts,
four runs a second, while another timed an echo every 2 ms. Each row has two runs of 6 s.

| A run's bytes | Echo's p90, ms | p99 |
|---|---|---|
| None | 0.3, 0.4 | 1.7, 2.0 |
| 7 MB on 30 connections, for the whole top's 28 MB a second | 5.8, 5.5 | **13.6, 13.4** |
| 1.8 MB on 9, an estimate for a service's own cells | 0.3, 0.4 | 3.1, 2.8 |
| The same, with receive buffers of 64 KB | 0.4, 0.3 | 2.0, 2.3 |

So the bursts could explain most of the towns' tail, and holding less of the top removes most of that. Small buffers would gain under a millisecond more and slow every fetch, so they were not built.

## What does not hold lookups up

These are from recordings of two services in that run, before the changes.

| Suspect | Found |
|---|---|
| Safepoints and locks | The collector's pauses were at most 0.1 ms, and no wait for a lock was long enough to be recorded. |
| Far climbs on the HTTP thread | Four fifths of the wide sweeps ran on other threads. They were a tenth of the HTTP thread's samples. |
| Origins' labels, made again for each run | All lookups from single origins together were a sixth of that thread's samples. |
| Agreeing on a run | By reading, it adds one message to freshness, which waits for the slowest service in any case. |

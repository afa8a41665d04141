# Reading large rows in nanoseconds, at one version

## Problem

Meridian answers 50,000 lookups a second, each reading many rows of 5 KB or more, while thousands of
those rows change in each run. Fetching a row from a replica took 0.17 to 0.6 ms at the median, so
lookups must read a local copy, and each must see exactly one run.

## Options

Only the last was built.

| | Why not |
|---|---|
| Empty the cache at each run | Refetching 240 MB took 1.3 to 1.7 s, and there are several runs a second. |
| A persistent map for each view | Misses add keys from many threads to a map that readers share. |
| Stamp every entry at each run | Costs the size of the cache, not the size of the change. |
| **One concurrent map of the newest rows, each with its span of versions** | Chosen. |

Rows that were replaced hang off the version in which they were last right, and versions point only
forward. The collector then frees old rows exactly when no reader holds an old view, with no counts or
timers. A miss that returns after the mirror has moved on walks the same chain to learn how far it holds.

## Figures

50,000 rows of 5 KB on 64 partitions and three nodes, on an overloaded 32-core machine:

- A hit takes 22 ns among 500 keys and 270 ns among all 50,000 at random, where it is all cache
  misses. Holding row 0 beside its span removed three pointers, yet moved these only from 27 and 300.
- With 5,000 rows changed in a run, the view was ready 24 to 32 ms after the run (worst 110 ms).

## What failed

The first mirror only waited for newer versions. A free-running space makes none unless asked, so its
mirror stayed at the first one. It now asks every 100 ms.

# Rows on demand

## Problem

A mirror copied every changed row for every version, since readers of older views share the old one. At 750,000 updates a second a service allocated 2 GB a second, outgrew the heap that it had touched, and stalled.
At 150,000, two thirds of all that it allocated came from that copying. A row is kilobytes, its patch is a few hundred bytes, and with few lookups most copies were never read.

## Options

| | Verdict |
|---|---|
| Touch more heap at the start | Reached 1,000,000 a second in a trial, for 5 GB more, and saves no work. |
| Patch an old version's arrays again, once its view is released | Not built. A reader that is held up past the release would read a mixture, and nothing would show it. |
| **Keep the patches of a row that nobody has read since its last change, and apply them when somebody does** | Chosen. |

Rows that are read stay ahead of need, as before, and so do those over 1 MB, which would hold up an HTTP thread. Patches wait until there are 32, or they take a quarter of the row's size, and only while the cache has room.
A mirror that is behind leaves even the rows that are read, since their version is about to pass. A row whose record refuses it is a miss, and its fetch gives the error as before.

Several patches now go onto one copy. Before, a mirror that skipped versions encoded the whole row to join two, and then decoded it and encoded it again.

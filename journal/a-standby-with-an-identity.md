# A standby owns its name, and holds each row once

## The problem

The [first standby](warm-standby.md) was a restore that kept reading. Outside testers showed that it followed a refilled target wrongly, lost its name to a deploy, was invisible while it loaded, and died at a whole state. All fixes had to work without a new format. Only the chosen options were built.

## The name

| Option | What speaks against it |
|---|---|
| Mark a hidden space as a standby's | It needs a new field, so it would protect nobody until `cluster finalize`. |
| Refuse the name while any hidden space has it | A killed restore would block its successor for 30 s. |
| **Refuse it while that space has given a sign of life within 3 s** | The refusal is "not yet", so a rival of a live standby hears of it only when its call times out. A standby that stands still for 3 s can lose its name, and then ends with a message. |

A standby that is filled anew uses the same way: it falls silent, and replaces its own space. So the name is never free, and the operator's word passes on in the same change of the map.

## The memory

| Option | What speaks against it |
|---|---|
| Swap one partition at a time | A space of one partition still takes twice its size, and so does a step that rewrites most rows. |
| Free the stores, and fill the space anew | The standby would be cold just after its original has had trouble. |
| **Change each store in place, and note the changed keys** | It needs a merge of a whole state's sorted pages with the store. |

Nothing is applied until all pages of a point are in the spool, so a forced promotion always has a whole point.

A space of 169 MB in one partition, with 323 MiB of heap, outlasted a step that rewrote every row, and then a whole state that did.

Three alternating runs each, of 1.15 million rows into one node on four busy cores, differed by less than their spread:

| | 0.7.0 | Now |
|---|---|---|
| `restore` | 6.6, 7.3 and 7.5 s | 7.3, 6.9 and 6.6 s |
| A standby's start, fill and promotion | 6.6, 7.6 and 6.6 s | 7.4, 7.8 and 6.7 s |

## What is left

- `promote` does not stop the original. A mark in the target would reach it only while its follower runs and can read the target, which is when nobody needs to promote. It would also let a drill stop the real space. `StandbyTest.knownIssueTheOriginal...` shows it.
- A tester suspected that a standby could forget a key that was used again, when the original shortens the first use's reply. I wrote a guard, and could not make a test fail without it: a take's later use gets other request numbers. The guard was dropped.

# Judging a changed key on the stored tuples

## Problem

`deploy` compared key functions on eight made-up tuples. Five of six everyday edits passed, such as `strip()` or taking
an address's local part, since no made-up string has a space at its end or an `@`. The stored row then lay at a key where
nobody looked, and the next write made a second one.

## Options

None but the last was built.

| Option | Why not, or why |
|---|---|
| Better made-up tuples | Any finite set misses some edit. The eight stay, as a check that needs no cluster. |
| Judge a snapshot, then deploy | A write or a task between the two slips through. |
| Deploy, let each partition judge as it switches, and go back if one objects | Clients see the new revision at once, and would look for keys with the function that is about to be refused. |
| Partitions stop taking writes for some seconds while the client judges | Correct only if the client is on time. A late commit would follow unjudged writes. |
| Stop writes for the whole scan | A pause that grows with the space, at every deploy. |
| **Judge a snapshot, hold the space, judge what has changed, commit** | The pause covers only the difference. |

The hold is a revision of the same program in which the space stays drained and takes no write. The new program is
accepted only as the very next revision. If the client falls silent for 10 s the control group ends the hold with another
revision, and the late commit is refused. No clock is trusted for safety.

The difference is taken from each leader's live state, not from a second snapshot. In runs there may never be one: pausing
a faulty rule and then deploying its fix is the usual case, and the run cannot end. The live state also has the tuples of
the unfinished run and the writes behind it.

The scan is skipped for a type whose key is the same plain field in both programs, passed through unchanged by constructor
and accessor, and which has no rows. A row function is not serializable, so nothing tells that it is a plain accessor, and
those types are always read. The price is that such a deploy takes two revisions and reads those types once.

A tuple that the present program misplaces in just the same way is let pass. Otherwise a space that 0.2.0 had damaged
could never be deployed to again. And if the present program no longer loads at all, no partition can be read or held, so
its replacement faces only the made-up tuples.

On three local nodes of one core each, on a loaded machine, deploying a changed key function over 2,000,000 rows took 3.7 s,
compiling included. One client wrote throughout: none of its 77 writes failed, and the slowest took 0.74 s. That is one run.

## What the hold made easy

- **An enum gains a constant.** The layout keeps the longer list. Going back is the risk, and the same scan refuses it while a
  stored tuple has the constant.
- **A bag gains or loses a merge.** Rows mean different things in the two kinds. Folding lazily would let a new arrival merge
  before an older tuple, so each leader lets the tuples arrive again, in order, in the entry that starts the program.
  That bounds it to 32 MiB a partition. The held space shows that no lease names an old row.

## Fields that a writer does not know

A tuple's bytes end after the last field that its writer knew, so the rest can be copied from the row that it replaces.
The cut must be found without the classes, which a rolled-back program lacks, so it is read from the layout's text of each
field. Types that never gained a field pay one null check. Filling the missing fields in *before* a merge was rejected: a
sum would count them twice.

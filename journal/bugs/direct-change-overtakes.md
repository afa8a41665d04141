# A `Change` that is written at a node overtakes an earlier row

**Found by** a reading of the project's own records, and then shown by an outside test, by a model. `tools/known-issues/direct-change-overtakes.py` shows what is left.

**How it shows.** A weight is saved through a service, and then a handmade `Change` closes the same edge at a node. The edge ends up open.

**Cause.** The weight waits at its [door](../doors.md) until the run begins, while the `Change` is in the cell's bag at once.

**No rule can mend it.** If both are in one run, the cell finds the same two tuples in the same order, whichever was saved first. Applying the door's rows first would only make the opposite case wrong. So the write must be refused.

**What is mended.** In a space that was made with doors, a `write` token may no longer write a bare `Change`. Services never do so there. `OpenRecordsTest` tests it. It takes effect with the rules that `cluster finalize` brings.

**What is left.**

- An `admin`, or anybody on a cluster without credentials, may write any tuple. A program cannot refuse them one that its rules emit too, and the loader's trial runs write bare changes.
- A space that gained its doors later stays open, since services write bare changes for its earlier maps, and again after a restore on other partitions.

## In 0.7.0

A program can now keep tuples for its rules, with `Bag.refuseWrites`, and the partition's leader refuses them to every role. All of Meridian's programs whose served map uses doors refuse bare traffic, and the loader's trial runs go through the doors.

A space that has gained doors was the hard part. For 11 minutes a keyed request still goes to the map before, as bare changes, to learn whether it is a repeat. A repeat gets its stored reply before the program is asked, so a refusal means that it is none, and the service goes on to the next map.
A restore on other partitions takes the doors' tier away but leaves them in use, so such a space gets programs of its own, which a deploy chooses by the served map.

The release that brings doors deploys the refusing rules just after its switch, since the old map needs bare changes until then. If its loader dies between the two, the next release deploys them.

`HandmadeTuplesTest` has all three kinds of space.

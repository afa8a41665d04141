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

A space that gains doors was the hard part, since its old map needs bare changes until the switch.

The first mend deployed the refusing rules just after the switch. That left two holes, both shown by `HandmadeTuplesTest`:

- A loader that died between the two left the new map open to bare changes. So did any later release without `--tiers`, once an abandoned one had raised the maps' numbers.
- For 11 minutes a keyed request still goes to the map before, to learn whether it is a repeat. If only some partitions had saved its first attempt, the others refused it, and the service wrote all its rows again. The saved ones then undid later traffic.

| Option | Why not |
|---|---|
| Deploy the refusal just before the switch | A loader that dies then stops all traffic. |
| Services use the doors only once they see the refusal | A repeat would have other tuples than its first attempt. |
| A refusal that reads the cell's gate | A new kind of rule in the runtime, and a gate may lie on another partition. |
| No doors for an existing space | It gives up a feature. |
| **The rules name the cells that may take bare traffic** | Chosen. |

Meridian's program now [takes arguments](../a-layout-for-each-graph.md). Once a map behind new doors has been begun, every deploy lists the cell numbers of the earlier maps that the space still keeps, and the rules refuse bare traffic for all others.
A release deploys them before it writes a cell. They are right on both sides of the switch, so no moment is left at which a loader must be alive. The retired map takes its repeats as in any release, so the service's special case is gone.

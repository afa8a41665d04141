# An index that cannot be trusted

Meridian's index is right only if every `Change` reaches its cell exactly once. Two commands of an operator's broke that in silence:
`parked --discard`, and `--accept-data-loss`. Narrow cells heal where later traffic recomputes them. Wide cells add [shifts](wide-cells-in-tiles.md), so they never do.

## How we knew

On four real nodes, with a grid of 115,000 edges in 8 partitions, we stopped one node, sent 4,000 rows, began one incident and ended another. We then killed two other nodes and accepted the loss.

| | Wrong routes of 200 | Edges of listed incidents that were open | Closed by an incident that was not listed |
|---|--:|--:|--:|
| After the loss | 6 | 75 | 85 |
| After `meridian load --replace`, the manual's remedy | 0 | 75 | 85 |

So the remedy was wrong too. It carried each cell's blocks over, and nobody could end the incident that was no longer listed.

## Noticing a loss

| Option | Verdict |
|---|---|
| The rules build the index again | Cells may disagree on their boundaries, or be missing, so this is a second loader. Not built. |
| A service checks the whole index | It would spare losses that took nothing, but must refuse meanwhile, and costs as much as a build. Not built. |
| A new life leaves a tuple | It is a new format, so it would not cover a cluster before `finalize`. |
| A service that sees run numbers leap writes a mark | If none runs between the loss and a backup, the restored space has no mark. |
| **Each map notes the run at which its build began** | Chosen. A view is refused if its run is a leap beyond that. Nothing needs to be written after the loss, so there is no gap. |

A restore under the same name made runs jump too, by any amount. It now leaves out whole multiples of 10^12, so the remainder still shows just the losses.
Half a leap counts as one, since later leaps are shorter. That covers a backup from after ten losses. A map that lasts 3 × 10^10 runs is refused for nothing, which takes a year at a thousand a second.
The verdict is kept with each view, so a lookup gains one read of a small hash table. We did not time that.

`/ready` stays 200. All services refuse together, so a balancer has nowhere better to go, and it would hide the message and stop the traffic.

## The remedy

- A release after a loss first lifts every block and makes those of the listed incidents again. It repeats that after the switch, since a failed or lost cell passes nothing on.
- We had guessed that cells only fall behind. But a loss can take a switch back in one partition, and the other partitions' cells then ignore traffic. A service refuses rows for those, and the release lists their traffic as leftovers. Before, it dropped 6,331 of 7,234 rows unseen.
- A map with missing cells is built only from its file, and its settlement passes over them.

## Discards

| Option | Verdict |
|---|---|
| A service remembers that tasks were parked | It cannot tell a discard from a retry. |
| A discard leaves a stub, which a rule turns into a mark | Lookups are refused as they were before the discard, and the task's rows are gone. |
| **`Bag.neverDiscard(advice)`** | Chosen. The parked task is the mark already: it is counted, alerted on and backed up, and a release reports its rows. |

The client refuses, which covers the command and HTTP, and needs no new message. The loader uses `discardAnyway` for maps that are not served.
A whole request that failed before it reached a cell, such as a `Delivery`, may still be discarded. The index then matches the weights.

## Kafka

`meridian traffic --kafka` now names its space by its id and its count of losses, and checks both after each request. It stops if either has changed, like the other connectors after a restore.
Going back by itself would need offsets in the space, and would start old rows' `ttl` anew.

## Four gaps in the first design

| Gap | Choice | Not chosen |
|---|---|---|
| The rules of 0.4.0 cannot declare `neverDiscard`. | The launcher names their bag in a system property, which covers commands and HTTP. | A class name in the client would teach the runtime an application. Refusing every ordered bag before `finalize` would stop other programs. |
| A restored map with no noted start hid a loss before its backup. | The remainder of the space's first run, by 10^12, is compared with that of the last loader's turn. | The plain difference would refuse sound maps that 0.4.0 restored, since it left out any number of runs. |
| An incident in a failed or lost cell was missing from the switch until the loader's next step, and for good if it died. | The loader marks the `BuildStart` before the switch, and lookups are refused until it clears the mark. They were refused before the switch anyway. | Making the blocks before the switch would race with the feeds. |
| A deploy over a program that does not load had no `dataVersion` to compare. | It asks the partitions, which already store the number. So it needs them all to answer. | A field in the layout would change a released record. |

## What is left

- Before `finalize`, a command or node of 0.4.0, or a user's Java client, can still discard a repair.
- A restore by 0.4.0 under a dropped name erases the sign of a loss.
- A map that 0.4.0 loaded has no noted start until after `finalize`, and 0.4.0 keeps only its last loader's turn. So in a space that has ever had a loss, a sound map is refused from when a later loader of 0.4.0 begins until one switches.
  We saw that on real nodes, and `DamagedIndexTest.knownIssue…` shows it with the starts removed by hand. By the code, so is a first map that 0.4.0 loaded under the name of a dropped space which had been restored from after a loss.
- If an old cell's first failure comes in the few runs between the loader's last look and the switch, the map has no mark. The parked task then stops lookups, and a settlement makes the closures before it discards one.
  But if the loader dies just then, and an operator retries that task instead of loading again, its rows are lost.
- A reader of a silent topic notices a restore only at the next record.

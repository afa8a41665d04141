# A release carries what was said

A release used to copy what the cells had derived: a speed as milliseconds, and an incident as blocks on the edges that existed then. Both lose their meaning when the map changes.
The rule now is that every acknowledged row and listed incident keeps its meaning or is reported as left over, and that in every run each listed incident closes every edge that it names.

## Incidents

| Option | Verdict |
|---|---|
| Repair the blocks after every switch | Routes use the road until then, and for good if the loader dies. |
| Refuse lookups until that repair | Every release would have an outage. It is used only on the rules of 0.5.0, and only if an incident names an edge that the served map lacks. |
| Write blocks into the next map before the switch, and lift them in both maps | Those writes and the forwarded ones take different channels. A lift could overtake the block of a later `PUT`. |
| Decline the switch whenever an incident changes, as for origins | A busy feed would starve it. |
| Store the blocks, and let the switch apply them | Chosen. All forwarded traffic has arrived by then, and one task sees both the blocks and the list. |

An incident that is put after the loader's last look needs nothing if its cells can forward all its blocks. A cell that could not put the switch off, until cells learned to [ask for names](asking-for-a-name.md).
A first sketch kept one stored row for each incident. A feed that changed an incident and changed it back could then have had the right row overwritten, so each list of edges has its own.
The rows of a map that is given up were at first deleted at once. That took a tuple, and `RoomTest` showed the run stop in a full space, so they now go after its cells.

## Speeds

Scaling a speed to the new length would be kinder than leaving it over. But a cell cannot tell a speed from a posted weight, which must not be scaled.
The bit that marks a stated weight is free for most edges, yet the rows of 0.5.0 have it set and clear for both kinds, so it would take a third state. Feeds send speeds again within minutes, and few nodes move.

## Retries

The plan was to date each change at its door, and drop only those from after the switch. But small spaces have no doors, and a service cannot date its own writes, since a repeat must make the same tuples.

No date is needed. The run of a switch finishes all work that has not failed. So a replaced cell that gets a change from its child, or a write that has passed its gate, is being retried.
A retired cell then fails at once. One that has not retired yet knows nothing of the switch, so it sends its gate a receipt for each task, and a closed gate sends the writes back behind a mark that fails.
Applying them to the new map would be wrong, since they could undo newer rows.

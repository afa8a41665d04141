# Asking for a name

A release hands each served cell the next map's names of its own vertices, and of the far ends of the next map's edges. Feeds can add or block an edge between any two vertices, so a cell could hold an edge that it could not forward.
That lost [edges added during a rebuild](bugs/rebuild-drops-edges-added-meanwhile.md). For incidents it called the loader for help, which [starved releases](bugs/incident-feed-starves-release.md).

| Option | Verdict |
|---|---|
| The loader looks again, and the switch is put off meanwhile | This was the rule for incidents. A steady feed always has something newer. |
| Send the rows on through the far end's cell | An edge's rows would have two channels, and the leftovers would be judged by two cells. |
| Ask the far end's cell, and hand the cell over again | Chosen. A hand-over sends each edge's whole state, so it can be repeated, and nothing has to wait in order. |

The question (`FarNames`) waits at the far cell until that has been handed over. The answer passes the gate, since the asker may be in an earlier tier. The switch comes in the last stage of a joint run, so every answer has been used by then.
No incident puts a switch off any more. The loader still stores blocks for older incidents, whose vertices the served map may lack.

An answer travels as a `Retimed` change, because a relay is a released type and may gain no field. The gate turns it into a `Chore`, so no cell's repair sees it.

If a release is given up, its unanswered questions stay until the next one hands those cells over.

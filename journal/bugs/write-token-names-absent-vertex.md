# A `write` token could name a vertex that does not exist

**Found by** reading the code, by a model.

**How it showed.** A handmade row at a node added an edge to such a vertex. A cell's task failed on it, and a parked repair stops lookups.

**Cause.** The limit on writers sees only the tuple, and the cell that keeps an added edge knows only its own vertices.

**Fix.** The keeper ignores a row whose own end does not exist. The far end's home already hears of each new edge by a `Lift`.
If it lacks the vertex, or does not exist itself, it sends that back, and the keeper drops the edge in the same run (`AbsentVertices`).

**Test.** `AbsentVerticesTest`.

**What is left.** If the two cells lie in different tiers, one of those tuples is bound for an earlier tier, and its task is still parked. Only a joint run could carry it, and no later tier can ask for one.
`OpenRecordsTest` asserts that the limit on writers lets such a row pass.

| Other designs | What it lacks |
|---|---|
| The far cell drops the `Lift` | Lookups would go on, but a path could lead through a vertex without an id. |
| Only `admin` may add edges | Services that run with a `write` token add them today. |

## In 0.7.0

Nothing is sent back any more. Such a name [becomes a phantom](../phantom-vertices.md), which lookups ignore, in spaces with tiers or without.

Reading for other tuples of the kind found three. An origin's member that did not exist failed its cell, and is now skipped. A speed's end beyond the year 2106, or below 0, and an origin in more cells than a task may emit to, are now refused to the role.
Setting the feeds' records is within that role, since `POST /v1/feed-end` does it.

`PhantomsTest` holds the answers on 300 random graphs to Dijkstra's, and replaces `AbsentVerticesTest`. `HandmadeTuplesTest` has a map in tiers, through a release.

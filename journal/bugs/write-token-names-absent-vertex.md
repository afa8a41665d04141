# A `write` token can name a vertex that does not exist

**Open.** **Found by** reading the code, by a model. `OpenRecordsTest` asserts that the limit on writers lets such a row pass.

**Cause.** The limit sees only the tuple, and the cell that keeps an added edge knows only its own vertices.

**Designs, none built.**

| Design | What it lacks |
|---|---|
| The keeper checks its own end | The far end does the same harm. |
| The far end's cell sends a reset back | The keeper may be in an earlier tier, which only a joint run reaches, and no later tier can ask for one. |
| A cell that does not exist drops its work | Lookups would go on, but a path could lead through a vertex without an id. |
| Only `admin` may add edges | Services that run with a `write` token add them today. |

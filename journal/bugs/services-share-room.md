# Several services counted on the same room

**Found by** reading, by a model, and then shown on real processes.

**It showed** on a node of 256 MB, when nine services each took the most far edges that they would, for one run. The run stopped for lack of room, and lookups got 503.
One such request alone passed.

**Cause.** `GrowthBudget` knew what the nodes hold, and what its own service had let in since.

| Design | Why not, or why |
|---|---|
| Each service keeps to a share of the room | One alone would refuse what fits. |
| The nodes reserve bytes for each request | A clique grows as a square, so two requests that widen one cell take more than the sum of their bytes. |
| Services take turns, by a write under an idempotency key that only one can make | One that dies in its turn holds it for ten minutes. |
| They lease one token | Somebody must create it exactly once, also in an upgraded space. |
| Every request that adds anything claims the room in a table | One new edge would wait for two more runs. |
| **A small share is free, and more takes a turn** | Growth that would fit 64 times over is saved at once, as before. A larger request writes a `GrowthClaim`, reads the others' claims, and is judged again at a fresh run. |

Of two claims that meet, the one from the later run is withdrawn until the other has gone, so nobody starves and none wait for each other. A holder must have saved within 30 s of its
coming, and a rival removes a claim that it has seen for that long. No clocks are compared.

**Result.** The first service's 1,048 edges are saved, the other eight get 503 while the run is held open, and it ends 10 s after it is let go. Two such trials that shared six cores with a third cluster and other tests
missed their 25 s, with the same edges saved and no word of lacking room. When nine services each posted 200 far edges at once, three were saved in 1 to 10 s, and the others got 429.

**Cost.** A large request now needs runs to end. While none does, it gets 503 after 10 s, where one service used to save it. After a service dies in its turn, large requests get 429 for 30 s.

**Left.** The rules of 0.4.0 have no such table, so nothing changes before an upgrade is finalized. A regional service still saves small requests as drafts, up to half the room at 64 KiB a row.
The holder of a turn may use all the room, so the others' shares come on top; only the slack in the estimates covers them.

**Tests.** Three in `RoomTest`: for the wait and the second judgement, for claims that meet, and for a frozen holder.

**Expected to fail.** The script `unfinalized-services-share-room` shows what is left before finalizing: nine services each took 50 edges, and the run stopped on a heap of 64 MB. On 128 MB, 785 each still fitted. No test floods regional services.
Its first control failed too, which showed that [one service can accept too much](added-edges-outgrow-small-node.md).

# A row that came back late lay at its old key

- **Found by** an outside test of the core, by a model.
- **It showed** when a take of a table's row ended as unknown, and a deploy changed the key function while the taker was cut off. The row came back to its old key. A read missed it, and a write doubled it.
  A row could likewise bring a new enum constant back after a rollback. A bag's tuple was parked at its old key, and a retry freed it there.
- **Cause.** A deploy judged only what was stored or waiting, and a retry only took the mark away.
- **Fix for tables.** A row that may come back counts as stored. The reply to its take is pinned until the handover ends, since a client's later calls would delete it. A lapsed take is listed (`Returns.LAPSED`),
  and the pages of a held space begin with its rows, unless they have been written or removed since. A hold refuses late returns, so none slips between.
- **Fix for bags.** A retry asks the program for the key (`verbs.Strays`), and sends the tuple there like a lease's output. If the program still refuses it, it stays parked. So does one of a bag that a rule reads with `all`,
  or that now belongs in an earlier tier: no client's call can send there, and its error says to discard it and write it again.
- **Not chosen.** A parked row would show in scans beside its successor. A row that was sent on could undo a removal at its new key. A copy of the rows in the handover would double what a large take logs.
- **Cost.** One small row more while a keyless take of a table's rows is open, and one lookup for each reply that is deleted. If a taker dies in mid-take, a deploy that would move or fail on its rows
  is refused for an hour, or until they are removed; the refusal says so.
- **Test.** `LateReturnsAcrossDeploysTest`.

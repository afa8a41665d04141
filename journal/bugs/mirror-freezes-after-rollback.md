# A mirror stopped following once a program left out one of its tables

**Found** by an outside test of the clients, by a model.

**It showed** after a plain `rollback` from a program with two tables to one with one. Within 30 s a mirror of both gave the same old rows for good, with no error, and `fresh` timed out.

**Cause.** The partitions refused the whole renewal of the subscription for the one type that their program lacked, and the mirror retried that refusal for ever.

**Fix.** A table that is left out keeps its rows, and following them takes no program. So subscriptions, changes and fetches accept any stored type. The mirror goes on, and follows the table again when a deploy brings it back.
Ending the mirror was the other way, but would have stopped readers of the table that stays.

**Cost.** None.

**Test.** `MirrorsAcrossUpgradesTest.aMirrorGoesOnFollowingWhenAProgramLeavesOutOneOfItsTables`.

# Late returns

## Problem

0.7.0 built the return of a [tuple in doubt](tuples-in-doubt.md) as the undoing of a take. The manual called it a new write, and outside testers found six ways in which it was none.
The invariants are now: **a late return is a write, and a listed tuple has one owner.** The options below were weighed on paper.

## The order of a merged row's tuples

A returned tuple is older than what lies at its row, so it is merged as the left of two. Several must therefore go back newest first.

| Option | Verdict |
|---|---|
| Merge each as the newer one, as a write is | An old price replaces a newer confirmed one. |
| Remember that a row holds only returned tuples, and merge later ones after them | It needs a new stored form, and fails once a write has joined the row: nothing can be put in the middle of a merge. |
| Fold an older tuple into the newer one in the list | The newer may have been handled, and the two could no longer be settled apart. |
| Walk the whole list backwards | It reverses plain bags, and a client of 0.7.0 pages forwards. |
| Let no tuple pass a newer one (chosen) | A page leaves such tuples listed. The client then visits those pages again, from the last, so two sweeps serve any number of pages. A client of 0.7.0 is told that they were left, and loses nothing. |

A taker's late return that meets a newer tuple stays listed, marked as having reached nobody. It goes back by itself when the newer one is settled.
A newer tuple can also be away without being listed. A return therefore waits for open handovers at its row, and for keyed takes that are not yet confirmed. Listing those at once would have let "return all" double a tuple that was just being delivered.

A merged bag's tuple whose key a deploy had changed used to be parked if its taker gave it back. A retry then merged it as the newer one. It now stays listed.

The result equals the merges in their first order only if the merge is associative. No order can do better, since what lies at the row is itself a merge.

The list has no index by row, so these checks read all of it. They run only for merged bags, and only while something is listed.

## One owner after a restore

A keyed take's tuple has two holders: the list, and the reply that a repeat gets. In one partition they change together. A restore into another count of partitions parts them.

| Option | Verdict |
|---|---|
| Put the tuples beside the reply, and return them by `Rehome`, as the review proposed | A row's note of removals must stay at its key, and would have to travel in later backups apart from its row. The tuples of one merged row would lie in several lists, with no order between them. |
| Put the reply beside the tuples | One take's tuples may spread over many partitions. |
| Split the reply into a share for each partition | It needs no new request. But the restore would have to hold all listed tuples to match them with replies, and a second restore would have to join the shares. |
| Leave listed tuples out of the restored reply | A repeat would no longer get its tuples, though keys are promised to survive a restore. |
| Keep both where they are, and let clients tell each of the other (chosen) | The list keeps all its rules. Only the reply is remote, and it lasts ten minutes. |

A return takes a tuple out of the reply first. If it then fails, the tuple is still listed, and no repeat gets it. So a repeat's confirmation must name what it got, or it would strike that tuple off too.

## Tests

`LateReturnsTest` scripts the cases. `DoubtStormTest` makes up its own: takes with and without keys from a timed bag, a merged bag and a table, late words, repeats, returns, discards, crashes and restores into one to five partitions.
Each written number must end in just one place, and each merge must list its numbers in order.

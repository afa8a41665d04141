# `cluster can-stop` said yes beside a hung disk

- **Found by** an outside test of replication and another of the operator's commands, by a model.
- **How it showed.** One node's disk had saved nothing for 12 s. Status was healthy and `can-stop` allowed stopping another node, after which no write was
  saved.
- **Cause.** A follower was current while it answered and lagged by at most 64 entries, for however long. The leader always was.
- **Fix.** See [what "current" means](../what-current-means.md).
- **Cost.** See there.
- **Test.** `CurrentTest`, for a follower, a leader and an idle group.

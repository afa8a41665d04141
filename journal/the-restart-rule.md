# Replicas that may have forgotten

## Problem

Raft assumes that a disk keeps what it synced. A node that returns on an empty or restored disk has
forgotten votes and entries that others still count on, and cannot know it.

## Options

- **Let it catch up, then trust it.** Small models broke this three ways. With five voters, it
  rejoins under an old leader while its forgotten vote elects a new one. An acknowledgement from
  before the wipe arrives late and commits an entry that it lacks. A wiped leader stands again in
  its old term and is given the same votes.
- **Remove it and add it again.** This is safe, but needs a majority of the others. After a power
  cut no disk can be told from an old copy, so no group would ever return.
- **Boot ids, and a second kind of quorum.** Chosen; [replication](../docs/internals/replication.md) states
  the rule. The price is that after a power cut a group needs every voter once.

A new replica is unsure too, so a new space would wait for all three founders, and for ever if one
had just died. A founder therefore starts sure if its node's boot id is the one recorded when the
group was made, and the node has never dropped a replica of that space or a later one.

## What the rule as designed missed

"Every voter" is only as good as the list of voters, and an unsure replica may hold an old list.

1. **Catching up through history.** The control group begins with one voter. Wiped, that node replays
   the log from the start and for a moment is its group's only voter. A replica now saves an index
   that it knows to be committed, and does not stand while its log is shorter. Found by thought.
2. **Old members come back to life.** Of voters a, b and c, c misses a move. a and b delete their
   replicas, and a later move gives them empty ones. c asks, both say yes, and that is every voter:
   two histories. Seeded storms of faults and moves found it once in 1,500 seeds. Replicas now learn
   from the cluster map which placement the group last reached, and ignore any peer that is behind
   it.
3. **The first fix was wrong.** It took a peer's word that it had reached a placement. A leader that
   had been paused through two moves woke, read a new placement that happened to name its old
   voters, wrote that it had arrived, and passed. Once in 4,000 seeds. Now only an entry written
   after the arrival has committed may say so.
4. **So was the second.** An operator's removal lifted the fence, since the last move may have been
   lost with the node. That let case 2 back in, once in 3,000 seeds. A replica now remembers the
   placement at which it started empty, and never goes below that.
5. **An old copy from when the group had one voter** holds nothing that says otherwise. The
   whole-cluster simulator found it. Such a replica now leads only after the nodes that it was told
   to join have answered.

Keeping the last term and index of each deleted replica was the other candidate for case 2. It grows
without bound, goes with a wiped disk, and an uncommitted tail in it could block an election that
needs every voter.

## Which tests notice

Each guard was removed in turn. The storms ran 1,000 seeds.

| guard removed | scripted tests that fail | storms that fail |
|---|--:|--:|
| Unsure voters do not count in a majority | 4 | 49 |
| A new boot id resets the match index | 3 | 196 |
| A follower acknowledges only after its sync | 1 | 24 |
| A vote is saved with the candidate's boot id | 1 | 0 |
| A candidate counts only votes for its boot id | 1 | 0 |
| No standing below a known commit | 1 | 0 |
| The fence | 2 | 0 |

A thousand random seeds missed four of seven, so the scripts are needed. But no script would have
been written for cases 2 to 4.

## What remains

If an operator declares a majority of a group gone, and a replica that missed a whole move is among
those told, it can lead alone with old data. That removal already needs the flag that accepts loss.
Since then it stands only if no survivor has a later log, so its data is the best that is left.

The rule also took each node to have one folder; see [one seat, many folders](one-seat-many-folders.md).

A node that reboots beside a dead partner waits for it, [and must](bounds/a-reboot-beside-a-dead-partner.md).

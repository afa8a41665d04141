# A small node that returns fills itself, and stops every space's writes (open)

**Found** by an outside test of [the fix for small nodes](small-node-dies.md), by a model.

**It shows** when a node of 96 MB returns to 120 MB in 600 partitions. It holds 86 to 92 MiB of the 72 allowed, and writes to a tiny other space are refused as `full`.
Before that fix the node died after 45 s, and the writes then went on. The fix stays, since this loses nothing and names its remedy.

**Cause.** `Host.weigh` lets rows take the whole account, and keeps nothing for the replicas' own costs or for other spaces. [One full follower then stops writes](full-follower-stops-writes.md).

**Not tried,** for lack of time before the release. A lower bound must still let a nearly full node of the usual size catch up.

**Test.** `tools/known-issues/small-returner-stops-all-writes.py`, which is expected to fail.

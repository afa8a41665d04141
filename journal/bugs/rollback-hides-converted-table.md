# A rollback hid a table's converted rows

**Found by** an outside test that followed the manual, by a model.

**How it showed.** A rule had moved every `Account` to `AccountV2`, as the manual describes. `rollback` succeeded, and the older program ran on an empty table.

**Cause.** Nothing asked whether the types that a rollback leaves out have tuples. The command named them only afterwards.

**Fix.** The rollback is refused if any partition has such a tuple, until the caller insists with `--hide-tuples`. The command, HTTP and Java share the check.

**Cost.** A rollback that leaves a type out now holds the space briefly, and takes two revisions. It is also refused for tuples that were never converted, since nothing tells those apart.

**Test.** `HidingRollbackTest`, and the examples' `UpgradeTest` for the command.

**On the way.** A count before the switch would miss what a conversion under way moves meanwhile, so the check uses the hold of a key check.
The control group cannot make it: it has no tuples, and gets the same request for a rollback as for a deploy, which may leave types out. So 0.5.0's own command still goes unchecked.

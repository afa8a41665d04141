# The successor of a program that no longer loaded could change keys

**Found by** an outside test of the operator's tools, by a model.

**How it showed.** A node restarted on a heap too small for its program. A deploy that dropped the large table also changed a key function, and was accepted. Writing the same 20 rows again doubled them.

**Cause.** A hold is a revision of the present program, so a space without one could not be held. The deploy then skipped the check of keys, since the program had to be replaceable.

**Fix.** A partition without a program stands still, and reading its bytes needs none. It now serves them to the deploy, which judges them as usual. If a node loads the program meanwhile, the deploy takes a hold after all.
That also lets a client which can load the old program replace it, as only the others could before.

**Cost.** Such a deploy reads the doubted tuples. Nodes of 0.5.0 refuse that read, so it needs upgraded leaders.

**Test.** `UnfinishedUpgradesTest.theSuccessorOfAProgramThatNoLongerLoadsIsJudged`.

**On the way.** The first try asked each partition for its revision, but its statistics need the program too. Simply refusing the deploy would have left no way out for a program that can never load again.

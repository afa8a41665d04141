# `drop` failed with two of five replicas down

- **Found by** an outside test of the operator's commands, by a model.
- **How it showed.** The drop stayed unfinished, though two of five can serve nobody.
- **Cause.** It never did without more than one holder.
- **Fix.** It does without any minority of a settled group. A group that is moving is judged as before.
- **Cost.** None.
- **Test.** `DroppedSpaceTest.aDropOfFiveReplicasDoesNotWaitForTwo`.

# A dropped space's token opened a new space of its name

**Found** by a reading of the project's own records, by a model, and then shown on real processes.

**It shows** when a space is dropped, and another is deployed under its name. The old `write` token took the new space's tuples.

**Cause.** A grant names spaces by name, and nothing recorded whether it was made before or after a drop.

**Fix.** A drop marks the name in each grant that has it. The mark changes no right, so an admin can still restore. A finished restore [of a backup with that name](restored-stranger-keeps-tokens.md) takes it off, and so does a deploy by a marked token, which shows that the tenant is the same. Any other deploy takes the name out of those grants, and revokes those that have no other. A connection whose token has only lost a space is closed, and logs in again.

**Cost.** Whoever drops and redeploys a space as the owner must issue its tokens again. It begins with level 6, since a process of 0.5.0 would bar every client whose grant changed. A node that has not heard of the new space's map keeps the old rights, as after any revocation.

**Test.** `AccessTest.aDroppedSpacesTokensDoNotHoldForANewOneOfItsName` and `tokensOutlastADropFor…`.

**On the way.** Revoking at the drop would lock everyone out after each restore. Meridian's loader drops an unfinished load and deploys again, which would have ended the tokens that were made for it, so `dropIfUnchanged` marks nothing.

**Open.** A drop before level 6 marks nothing: `tools/known-issues/unfinalized-drop-keeps-tokens.py`.

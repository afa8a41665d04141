# restore --no-keep-tokens kept them

**Found** by an outside tester of 0.7.0, a model.

**Symptom.** If the caller's own token had named the dropped space, all of that space's tokens held for the restored one, and a contractor read a payroll.

**Cause.** The flag only chose the request that a restore under another name sends. That follows a deploy's rule, by which one holder passes all tokens on.

**Fix.** From level 8 on the request says that the others are shut out. The caller's own token keeps the name: to revoke it halfway would make a finished restore report a failure. Before `finalize` such a restore is refused with the way on, since a leader of 0.7.0 cannot serve it rightly. Changing the old request's meaning instead would have revoked tokens for clients of 0.7.0 during a roll.

**Test.** `AccessTest.theFlagShutsTokensOutAlsoIfOneOfTheirHoldersRestores`.

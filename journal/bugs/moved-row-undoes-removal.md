# A row in doubt came back over a removal at its new key

**Found** by the authors of 0.7.0, as a lead, and first shown by its test. **Kind:** a confirmed removal was undone.
A deploy gave a row in doubt another key. The row was written and removed there, and an operator's return brought the old one back.

**Cause.** The note that tells a return of removals lay at the old key. The new key's partition had never heard of the row.

**Fix.** In its hold, a deploy that may change a table's keys reads the tuples in doubt, and has a note left at each new key (`MovingDoubts`). The request is new, so this waits for `cluster finalize`.
Refusing every such return would need no request, but the manual promises them. So would a count of removals for each table, which would refuse nearly all in a busy one.

**Not mended.** A return still goes by the new key's present row alone if the deploy came before `cluster finalize`, or if a restore or another change of the key has come since the removal.

**Test.** `LateReturnsAcrossDeploysTest.aReturnUndoesNoRemovalAtARowsNewKey`.

**Cost.** One more request to each partition in such a hold, and two small rows for each row that moves.

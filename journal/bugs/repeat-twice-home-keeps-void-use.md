# A keyed write applied twice, since its home kept a use that never applied

- **Found by** an outside test of [a key without its home](../a-key-without-its-home.md), by a model.
- **It showed** as 36 of 400 payments made twice. A write failed while its anchor was lost. A deploy moved its tuple, and the repeat applied while the key's home was lost. After a rollback it applied again.
- **Cause.** The home had stored the failed attempt, and dropped the letter about the repeat because its own use was older. Later repeats were sent where the failed attempt had gone.
  The same happened without a rollback, if the letter was stuck at a lost anchor: the call then took the home's word.
- **Fix.** A letter replaces a use that was made under another program. Had that attempt left a copy, the repeat would have found it or been refused.
  A call that finds another program's use at the home waits for its own anchor. `FirstUse` moved to the wire module with the same bytes, so that the home can read it.
- **Rejected.** Letting every letter win. Under one program, two uses that differ are different calls, and the first should keep its key.
- **Cost.** A repeat across a deploy is `unavailable` while the partition that it would now go to is lost, even if its first attempt applied elsewhere.
  If a different call gets in without the home, and under another program, the home then names that one.
- **Test.** The two cases `KeysWithoutHomeTest.aUseThatNeverApplied...`.

# A rollback cut a long `blackboard write` in two

- **Found by** an outside test of the clients, by a model.
- **It showed** when a rollback took a field away after the first 100,000 of 800,000 tuples. The command failed, and so did its repeat.
- **Cause.** [An earlier fix](paused-node-writes-with-old-record.md) had the newest program read each part, and that refused the field.
- **Fix.** Only the first part is read again after a deploy. The program that is loaded once it is saved reads all the rest, unless it refuses the input; then the one that checked the input does.
- **Cost.** As in a short write, a constructor that is deployed after the write has begun does not apply to it. A deploy that meets the first part costs another pass over the input.
- **Test.** `RepeatedTextTest.aLongInputIsSavedWholeAndRepeatedThoughARollbackLeavesOutItsField`.
- **Second fix.** The repeat of such a write was refused, and said that only its first parts were saved. The keys of later parts name the rollback's program, which placed them but cannot read the text.
  If a later part fits no other way, each earlier program now reads it, and the named one places it. That also covers a constructor that was deployed during the write.

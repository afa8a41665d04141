# After a restore and a lost end, the reader's advice skipped records

- **Found by** an outside test of the clients and connectors, by a model. No release has it.
- **How it showed.** A backup ended at offset 10, and the broker lost its log from 20 on. The reader asked for the first new offset, so the space never got 10 to 19.
- **Cause.** The advice assumed a space that has had everything before the loss.
- **Fix.** It names the lower of the space's progress and the first new offset. A restore keeps the lost witness, which shows the latter. If the group was reset before the restore, the bookmark's [former logs](restore-misses-remade-topic.md) show the former.
- **Cost.** None.
- **Test.** `tools/kafka/run.py --mishaps restored_after_lost_end`, and `ResumptionTest`.

# After a restore, a set offset skipped records without a word

- **Found by** an outside test of the clients and connectors, by a model. No release has it.
- **How it showed.** A backup ended at offset 10, the group was at 30, and an operator set it to 20. Nothing said that 10 to 19 were skipped.
- **Cause.** The notice compared the offset with the old space's progress.
- **Fix.** It compares it with where the reader would have gone on without the reset.
- **Cost.** The space is asked twice at the first start after a reset.
- **Test.** `tools/kafka/run.py --mishaps restored_skip`, and `ResumptionTest`.

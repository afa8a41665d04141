# kafka in missed the compaction of a topic that is no longer compacted

**Found** by a new tester of 0.7.0, a model.

**Symptom.** A bag got 1,010 of 1,014 records, and the connector said nothing.

**Cause.** Each gap cost one fetch, so on a topic that is not compacted today only the widest was examined. An aborted transaction was wider.

**Fix.** All gaps are examined, whatever the topic's settings. One fetch brings the headers of 256 KiB of batches with the list of aborted transactions, and no record is unpacked. So a source with transactions is fetched twice; that was not timed. A new leader that does not show a gap yet is asked again, where it used to clear the gap.

**Test.** `former_compaction` in `tools/kafka/log_mishaps.py`.

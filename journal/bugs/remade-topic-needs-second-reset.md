# A remade topic that grew needed a second reset

- **Found by** a model's check of the connectors. No release had it.
- **How it showed.** An operator reset the group, the topic gained a partition, and the reader still refused to start.
- **Cause.** The reset covered only the partitions that came after the reader's first start.
- **Fix.** A reset of the first partition counts for all that it left out. They are read from their first record.
- **Cost.** None.
- **Test.** `ResumptionTest`. It used to demand a refusal for a partition that the reset had left out, which looks the same as this one.

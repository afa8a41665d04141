# A new group stored its first batch under a deleted topic's id

- **Found by** the model that mended [the same fault for later batches](kafka-stale-broker-doubles-remade-topic.md).
- **Cause.** The id came from a broker that lagged, and a new group has no witness to test. The reader later found the topic "made again", and the reset that it asked for doubled the batch.
- **Fix.** The id comes from [a census](../a-census-of-brokers.md), and each batch's last record is fetched again by that id.
- **Considered.** The fetch by id alone passes the script. But the reader would still begin under the old id, and demand a reset although it had read nothing.
- **Test.** `tools/kafka/run.py --mishaps stale_first_batch`. It replaces the known issue's script, which allowed that reset; this does not.

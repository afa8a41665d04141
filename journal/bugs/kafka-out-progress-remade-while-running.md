# `kafka out` doubled or stranded tuples when its progress topic was deleted

- **Found by** an outside test of the connectors on real processes, by a model.
- **How it showed.** The broker made the topic again with eight partitions, and about 530 of 1,100 tuples were sent twice. With one partition, 733 stayed in the bag.
- **Cause.** Each assigned partition became a lane, and their count was checked only at the start.
- **Fix.** The topic's id and count are checked at each assignment and before each transaction. A topic that stays deleted ends any reader within about 15 s.
- **Cost.** One call to a broker for each transaction.
- **Test.** `tools/kafka/run.py --mishaps lost_progress`.

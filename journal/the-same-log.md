# A reader of Kafka goes on only in the same log

## The problem

A reader's progress was an offset, with a note in its group. Outside tests by models showed eight ways in which that is too little. An offset can come to mean another record, when a log loses its end or a topic is made anew.
The note vanishes when the group expires, is reset, or loses its topic. And neither says what lay in a gap, or in a partition that nobody had seen.

## Where to remember

| Place | Verdict |
|---|---|
| The group's note | It vanishes in just the cases that matter, and 0.5.0 matches Meridian's note letter for letter. |
| The space | A restore takes it back, and Meridian's reader reaches its space only through a service. |
| **A compacted topic, `TOPIC.readers`** | Chosen. It needs new rights in Kafka. 0.5.0 never looks at it, so a group can go back and forth between the releases. |

The group's commits stay as they were, since only they fence an old owner. `Resumption` takes the furthest of the three memories. An offset without a note can only be an operator's, so a reset is the consent that ends a refusal, and no flag is needed.

The topic is synced at each record. Otherwise the power cut that shortens a log would take its bookmark back too. An unclean election still can, so [the space keeps a witness as well](bugs/unclean-election-skips-records.md).

My first version took a new topic's id from Kafka's reply, which withholds it from a user who may not read the topic's settings. With just the documented rights, each first start failed. `--mishaps least_rights` now runs with those.

## How to know the log

A bookmark has a witness: the offset, leader's epoch and hash of the last thing that was read. It is stored before the batch is saved, since the space's marks may then be that far.
After each fetch the leader must still have the witness. Epochs alone miss a topic that was made anew, and the hash alone fails once its record has expired or been compacted away, so both are used.

## What lies in a gap

Kafka's consumer hides why an offset has no record. But with `max.partition.fetch.bytes=1` a broker sends exactly one batch, and with `read_uncommitted` aborted records show.
A transaction's marker is then a batch of one offset and no record, and anything else that is missing was compacted.

One thing looks the same: a batch of one record that compaction has emptied, and keeps as its producer's last. In a partition without transactions any gap therefore counts as compaction.
In one with them, a loss goes unseen if every deleted record was such a batch (`--mishaps emptied_batch`). A search by timestamp finds markers and not empty batches, but it also misses a marker that shares a millisecond with its record, so it proves nothing. Both guesses later gave way to [reading the batch's header](bugs/kafka-in-takes-old-markers-for-loss.md).
Kafka forgets a producer after a day, so markers older than both that and the compaction lag can be taken for a loss. A reset ends that.

## Order when a topic grows

My first plan held a new partition back until the old ones had passed their ends. That fails in three ways. From two partitions to three, keys also move between the old ones.
Each producer changes over when it next reads the metadata, up to five minutes later. And a new group cannot learn that its topic once grew.

So `KeyOrder` compares the records themselves. Each process reads up to 400,000 records ahead in all partitions, and ends a batch before a record whose key has an older one elsewhere.
Timestamps that contradict the logs can make all partitions wait for each other; the oldest record then goes, and twice as many each further time. A producer that deals one key to all partitions would make them take turns at each record, so such a key is exempt.

Doing this for good would make every process read the whole topic, and let one offline partition stop all. It ends once the group has read all that was written within ten minutes of its seeing the present count.

## Cost

Each batch takes three more calls to its leader, and two synced records in `TOPIC.readers`.

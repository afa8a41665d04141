# A bag becomes a topic exactly once

## The problem

The obvious sink leases, sends and completes. A model that wrote one found five duplicates in Kafka after three crashes. [Leases in order](leases-in-order.md) end its reordering, and not those:
a sink that dies between Kafka's commit and its completion leaves tuples that were sent, and their leases run out. The successor must know which they are, after any time.

## Options

The first four were weighed on paper.

| Option | Verdict |
|---|---|
| Ordinary leases, with each tuple's row listed in Kafka's transaction | It costs bytes for every record, and a successor must carry the list along until it has met every one of those rows again. |
| Endless leases, which a successor completes or releases by what Kafka says | A paused predecessor can lease after that, and strand tuples. It can also release the successor's, so the space would need epochs too. |
| No leases: send all rows below a number, and then remove them | It is the cheapest. But a rule or a taker could consume a tuple that was also sent, and one that a taker gives back would be removed unsent. |
| Store the progress as a group's offsets | It needs no topic, but Kafka forgets offsets after seven days. |
| **Numbered batches of endless leases, with the number in a compacted topic** | Chosen. |

`Request.Drain` says "batch n is done; give me the next". A partition has at most one open batch for each holder, and gives the same one to whoever asks, until its number is done. The sink commits the records and the number in one transaction.
A successor fences the producer, reads the number and goes on. Nothing is ever released, so whatever a paused predecessor says to the space is either true or what its successor would have said.

A batch costs the space one commit, where a lease and a completion cost two. It also needs no text for each lease and no stored reply. The price is that a killed connector's tuples stay leased until one of its group returns.

A batch that was full makes the next begin after its last key. Otherwise a lasting backlog would starve the high keys.

## A wrong guess

At first a partition with no number in Kafka counted as being at 0. `run.py --mishaps` deleted the progress topic while a partition's *first* batch was open, and the sink sent that batch where it should have refused.
Now it commits a number for each partition before it lets that begin a batch.

## Speed

`tools/kafka/bench.py`, as in [topic to tuples](topic-to-tuples.md#speed), gave 584, 739, 652, 605, 728, 759 and 705 thousand records a second on 8 shared cores. No change was aimed at this direction.
A record cost the connector 2.3 to 2.9 µs, the three nodes 5.7 to 6.6, and the broker 1.7 to 2.5. `bench lease` had reached 413 to 705 thousand on 12 cores with no Kafka, though with an output for each job.

# Following a topic without going back

## The problem

A model that tried Meridian as a navigation company piped Kafka's console consumer into `meridian traffic -`. One speed of -1 ended the pipe, and the restart skipped 2,990 rows, since the consumer had
committed them. With the service unreachable it skipped 22,961.

Committing after saving ends the skips, and leaves a harder fault. A reader is paused just before it sends a batch. Its group gives the partition to another, which sends newer rows.
The first wakes and sends its batch, and those edges stay wrong until their next row. No check in the reader helps, since the pause may come right after it. The receiver must refuse.

## Options

The first four were weighed on paper.

| Option | Verdict |
|---|---|
| The successor repeats the batch under the same idempotency key | It needs no wait, but a key lasts minutes and a pause may last longer. The batch must also be rebuilt byte for byte, which compaction prevents. |
| Each partition of the space keeps the highest offset that it has had | It needs no clock. But the tuples of one map mean nothing to the next, so rows that miss a release are written again, and a late batch would meet no mark there. It would also wait for `cluster finalize`. |
| Send all but the last byte, check the ownership, and then send that | The service's limit on a stalled body would bound the delay with no new parameter. Any proxy that buffers defeats it. |
| A reader that finds itself fenced repairs what it may have undone | Answers are wrong meanwhile, and it may die first. |
| **Date each request, and have the group store the date before it is sent** | Chosen. |

## How the date fences

Kafka takes a commit only from a present member of the group. So before each attempt the reader commits a note with the date and the batch's end, and a successor inherits the newest note.
The service makes no copy of the write later than 10 s after `sent_at`, and [a copy ends with its call](calls-that-arrive-late.md), which gets 10 s more. It also refuses a date that is over 5 s ahead.
The successor dates its first request 25 s after the note. A service that accepts that one is past the old request's end by its own clock, so a reader's wrong clock costs progress and never order.

The price is one commit to Kafka for each batch, and 25 s for a partition whose owner was killed in mid-request. Kafka's own default for noticing a dead member is 45 s; ours is 10 s. A clean stop or rebalance clears the note.

The note's end matters too. If the old owner's batch did apply, a successor whose first batch was shorter would set some edges back for a moment. So it waits until it has fetched that far, and [repeats just that request](bugs/kafka-replay-reopens-road.md).

`tools/kafka/run.py --faults late-rows` pauses a reader for 40 s, and delivers its request afterwards. With `sent_at` stripped on the way, an edge's weight went back from 49,634 to 14,634. With it, none went back.

My first version missed one thing: a request with a `ttl` is known under its key by its parameters, so a retry with a new date was refused as another request. I found that by reading, since the fault runs send weights.

## One reader for all

A worker that waits for its destination must not stop the consumer's polls, or every long outage would become a rebalance. So each partition has a thread, and the consumer pauses a partition that has 2 MB waiting.
`auto.offset.reset` is `none`: if retention has deleted unread records, the reader stops and says so.

# A reply that broke off after 3 s returned its tuples late

- **Found by** a model that read the code, and then shown on three real nodes.
- **It showed** when a client read a take's reply of 9 MB slowly, and hung up after 6 s. A count meanwhile gave 0 of 100 rows. A row of 1000, to which a rule added 1, ended as 1.
- **Cause.** A [handover](../handing-over.md) ended after 3 s, also while its taker was alive and could not yet tell what it kept.
- **Fix.** The 3 s now measure silence. An undecided taker prolongs its handover twice a second (`client.Prolonging`), by an `EndHandover` that returns nothing and is not whole.
  Every take does so for up to 30 s, which covers slow decoding and a slow return. An HTTP node does so until the reply is sent or broken off. `blackboard take` stops after
  its first second, since it keeps the line that it has begun.
- **Cost.** Snapshots, runs, deploys and the tuples' keys wait for as long as such a reply is being sent. Beside a reply of 8 MB that was read at 500 kB/s, a count over HTTP got 503.
  So a client that reads nothing for 10 s is hung up on. One that reads slowly is not, or it could never take a large tuple. Replies that fit the socket's buffer cost nothing. [A later fix](slow-reader-holds-snapshots.md) bounds the wait.
- **Tests.** `TakersThatLeaveTest.noReadMissesTheTuplesOfAReplyThatBreaksOffLate`, `HandoversTest.aHolder…` and `DeliveryTest.onlyAClientThatReadsNothingIsHungUpOn`.
  `tuplesThatAreNotInAReplyDoNotWaitForItsReader` had demanded the wrong answer, a scan without the tuple that then went back. It now takes the other tuple.
- **Weighed, and not built.** Shorter replies would shorten the wait, but a reply that the socket has accepted counts as sent, so more hang-ups would lose their tuples.
  Snapshots could include the tuples of a prolonged handover and need not wait. The partition would have to keep them, and log them again for each version.
- **Left.** A node that is itself stopped or cut off for 3 s in mid-reply returns the tuples late, like any such taker.

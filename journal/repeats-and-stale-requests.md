# Repeats and stale requests

The invariant: a call that is repeated under its key within ten minutes applies once in all and gets the first result, across pauses,
retries and deploys. A different call under that key never applies. A request that has lain in a paused process is not applied long
after its caller gave up.

0.3.0 dated each *copy* of a request, from the client library to the leader. That left out the time before the library had the call, the time
between the requests of one call, and the fact that a repeat is itself retried.

A copy now also has a much nearer end, so that it [cannot apply after its caller has given up](calls-that-arrive-late.md).

## A call has one age

Every request of a keyed call counts its age from when the call was made, on the caller's thread. A partition applies an id that it does not know
only up to an age of five minutes, and keeps ids for 16: ten for the repeat to begin, five for its retries, and one for clocks.
Replies of over about 230 bytes, which are takes', give way to a refusal at 11 minutes, so they hold no more room than before. A repeat that late ends as `Unknown`.

Whether a call is a repeat no longer depends on the sweep. It is one if the reply was at most 11 minutes old when the call was made. If that hangs
on how long the copy travelled, it is sent back to be dated again.

A take may wait for hours. Each step that it wins restarts its age, because whatever another attempt does must come after that step.
Every 30 s it also renews that step and its key's row, which before ran out under it and let a different call in.

*Rejected:* to keep only the key's own row for longer, and let it tell the repeat how old the first call is. It saves memory, but each partition's
clock stops while it has no leader, so one partition cannot say what another has swept. To retry for only a minute would break `within`.

## A server counts its pauses

HTTP carries no time. So a server adds up the gaps of over a second in a heartbeat (`Pauses`), and each socket, and the queue of new connections,
keeps that total from when it was last known to be empty. After a pause the server reads them all, so what comes later counts as new.

| Pause since a change may have arrived | What happens |
|---|---|
| Under 1 s | Nothing. |
| Up to 8 s, which is as long as a node tries a change anyway | The socket is read to its end first, and a client that has hung up is not served. |
| Longer | 503. This is asked again as the change sets out, since the pause may come while it is parsed or waits in line. |

A hang-up alone is not enough, as a proxy or a dead machine sends none. Nor can it count at all times: a client may send and close on purpose.

In a paused Java client, an answer that lay unread gave the writes queued behind it a fresh timeout. It no longer does.

## A repeat uses the first attempt's program

The key's row also holds a mark of the program. If a repeat's differs, it fetches that program from the space's history, and encodes and places its
tuples with it (`KeyedCall`). So it has the first attempt's session and finds its replies. A piece that had not applied, and whose tuples now belong
elsewhere, is withdrawn under its own id and written as a keyed call of its own (`KeyedWrite`). Without the withdrawal a rollback would let it apply twice.

*Rejected:* to store each tuple's partition under the key, which grows with the write; and to refuse such deploys, which would need every tuple of the last ten minutes.
The first of these [was later built after all](storing-a-writes-plan.md).

## Costs

None was measured.

- Small keyed replies stay 16 minutes for 11, so by calculation they take 45% more memory. The key's row has 5 more bytes.
- A keyed call waits for the partition that remembers its key, [unless that is lost](a-key-without-its-home.md). Before, it gave that 2 s and went on.
- A repeat across a deploy [that has changed its bytes or partitions](bugs/repeat-after-ten-deploys.md) needs the control group.
- An idle partition writes an entry, at most each second, while its replies expire.
- Each HTTP change reads the clock a few more times. A read does not.

## What is left

- A request that a proxy or TCP itself holds for minutes, outside the server's machine, looks new. So does one in a machine whose monotonic clock stood still.
- `complete` has no key, and so no row to name its program. [Each earlier one is tried](bugs/repeated-complete-says-expired.md).

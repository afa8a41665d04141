# Calls that arrive late

The invariant: a call that ended as unknown has applied by then, or never will. So it never applies after a call that began later, through any client,
node or service. [Guarantees](../docs/guarantees.md#6-a-call-that-was-given-up-never-applies-after-a-later-one) has the promise and its limits.

## The problem

A model that had not written the code showed three losses on real processes of 0.4.0. Each took one ordinary cut.

- An HTTP write got 503, and its client went on at another node. After the cut, 15 of 20 rows went back to the older value, and 3 of 10 removed rows returned.
- Four workers' takes ended as `Unknown`, and they exited. Of 40 jobs that were written afterwards, 10 vanished.
- A traffic row that had got 503 reopened a road that was closed later.

The client closed a silent connection in the orderly way, so its kernel went on resending the request. The leader took any request that was under five or ten minutes old.
The only guard was the floor of one session, which orders the writes of one client.

The simulator had run into this all along, and had excused it: its checkers let an unknown write apply at any time. With a checker for the order, and a network that keeps a closed
connection's frames, 3 of 500 seeds failed.

## Options

| Option | Result |
|---|---|
| Reset abandoned connections | It removes the ordinary trigger, and is done too. A proxy, a tunnel or a queue in the network still delivers late. |
| Withdraw the call before reporting `Unknown` | It needs the leader, which is just what the caller cannot reach. |
| Have the leader ask "still wanted?" | That costs each write a round trip, and the answer can be late too. |
| Refuse a copy if its keys have changed since it was sent | It needs a date at every key, also at absent ones, and a hot key would refuse every copy. |
| A new envelope with an end on the node's clock | Clean, but 0.4.0 cannot read it, so the fix would wait for `finalize`. |
| **An end on the leader's clock, in the field that 0.4.0 has** | Chosen. |

No option does without clocks. The later call knows nothing of the earlier one, and the earlier one's client can tell nobody, so only time can part them.

## An end in 0.4.0's bytes

A request names a moment that its leader's clock had passed when it was sent, and the leader sends it back once `moment + most age − age` is over. Any earlier moment is
just as true. So the client names the one that makes this sum the end that it wants (`RequestId.endingBy`). Unchanged nodes of 0.4.0 keep to it, and there is no new message,
no further round trip and no further byte.

The client knows one reading of each leader's clock, and when it heard it (`LeaderClock`). An end must lie before the time at which the call fails, so the client takes 1% off the time since that reading.
As before, a reading is replaced after five or ten minutes, so that margin is 6 s at most. If it leaves a short call no time, the copy comes back with a fresh reading.
10% would have covered chrony's fastest slewing, but would have cost a round trip to each HTTP write after 72 s of rest.

| Case | Why the order holds |
|---|---|
| The leader changes | A copy names a term, and only that leader takes it. Once the client has heard of a later term, it no longer waits for such a copy to end. |
| A partition's clock stands still | It does so between terms, which the term covers, and within one while a space recovers from a loss of data. So `Dating` reads the node's clock. |
| The leader is paused | Its clock goes on. A later call makes it read the clock before the late one can come next. |
| The client is paused | A reading that lay unread makes the leader's clock seem earlier, so ends come sooner. |
| The call waits at the leader, for a key or a run | Its end is checked again when its turn comes. |
| It applied in time, and commits later | It keeps its place in the log, so nothing at that partition passes it. |
| `cluster remove` speaks to nodes directly | Its word names the end of each group's log, and does nothing once that has moved. It needs no date. |
| A call fails early, as on a full node, while a copy is lost | `Router` reports the failure only once that copy has ended. |

## Callers that do not wait

A process that is killed, a cancelled future and an HTTP client with a timeout of its own give up at a time that nobody knew in advance. My first design gave every copy the call's
whole time. With it, an HTTP client that left a cut-off node after 2 s could be overwritten for 6 s more, and a killed worker could take jobs for 30 s. So:

- A copy of a write, a removal or an operator's change lasts half a second. A caller that is still there gets it back, and sends another.
- That would starve calls at a slow leader, so a copy lasts at least three times as long as recent answers took, and a second more for each 100 kB that the client has under way.
- No copy is sent for a caller that has gone. Writes share requests, so a later copy leaves out the tuples of such a caller, under the same id.
- An interrupt and `close()` wait until the copies on their way have been answered or have ended, so their `Unknown` is final too.
- An HTTP client may send and close on purpose. One that hangs up within 0.1 s is taken to have done so.
- A take in runs waits at its leader for up to 5 s, and would miss every run if it lasted half a second. So it lasts, but must *arrive* within half a second.
  The leader works out when it was sent from its end and its taker's patience, which again needs no new field.
- Completions, renewals and discards last for the call's time, up to 30 s. Sending them back could cost a lease or a run.
- A return of taken tuples has no end. It is [a new write that undoes nothing](bugs/late-return-undoes-removal.md), and better late than never.

The half second cannot be zero: a copy that left just before its caller did looks like any other.

## What went wrong on the way

**An earlier moment also says that the copy may be minutes old.** If its key was last used 11 to 16 minutes ago, a leader then cannot tell a new use from a delayed repeat, and sends it back for ever.
Raising the request's age instead would have made such a use count as a repeat, which loses it. At level 5 no client lets a copy last for over 30 s, and the leader relies on that.
At level 4 it relies on that for clients of this release. A client that gets a timely copy back from a leader of 0.4.0 sends one without an end.

**Half a second is shorter than a task may be.** Behind tasks of 3 s, a copy waited for one batch, came back, and its successor waited for another, which could use up an HTTP call's 8 s.
A lease's script showed the delay. Now a client sends a successor shortly *before* a copy ends, once the node has answered a ping that followed the copy, so one is always waiting. Each lasts three times as long as the wait so far,
which keeps them to about three. A node that is cut off answers no ping, so there the first half second stands. A take's arrival is timed when its node reads it, and not when its leader gets to it.

**A copy's life ran out in its own client.** All the pieces of a bulk write were dated at once, and shared one connection. Over 10 Mbit/s, 15 MB to 48 partitions ended as `Unknown` after 30 s, with 37 MB on the wire,
since each successor queued behind them all. The client of 0.4.0 took 15.7 s and 19 MB. Only giving a copy more life for the bytes ahead of it also saved the write, in 15.7 s, but then a small write beside it lasts for 30 s.
So a change now waits undated while its connection has over 256 KiB to send (`Backlogs`), and gets no successor meanwhile. The same write takes 12.7 s and 15 MB.
The client cannot see the queues in its kernel or in a proxy, so a copy does get time for the bytes that have been sent and not answered.

**Counting silence is no proof that a node is there.** At first a successor went out whenever its link had lately moved. With that rule, a write whose HTTP client hung up after 2 s behind a proxy applied late, in 2 of 3 runs on a busy machine.
I suspect a successor, since a starved client counts too little silence, but did not trace it. With the ping that must follow the copy, 6 of 6 runs held.

**A paused server wakes in any order.** A node was stopped for 3 s with HTTP writes under way, whose callers hung up and wrote anew elsewhere. Its client's thread woke first, and made fresh copies
before the hang-ups had been read, which undid 38 of 320 later writes. Now the first copy after a pause waits until its HTTP connection has been read. If that cannot be done at once, the change ends with 503.
Ending every such change would have been simpler, but would have failed callers that still wait.

**The control group's messages have no date at all.** `Dated` and `GetClock` are new at level 5. Each change asks for the clock first, since changes are rare and a jar should not travel twice.
At level 4 the leader times a change from a `GetReceipt` for its token on the same connection, and takes it for two seconds. That is a second protocol for the days of one upgrade, so it was first left out,
but then a known wrong answer stayed for as long as an operator put off `finalize`. It took 50 lines. The token alone would not do: a late announcement on another connection could open the time again for a late change.
A map version in the token would need no clock, but would order the change only against other operators' changes.

**A call with a timeout of a millisecond used to succeed,** since the client looked at its time only every 50 ms. Ends therefore lie 50 ms past the timeout.

## Cost

Both clients ran against one node of 0.4.0 on a busy machine, three times in turn. The differences are within the noise. These runs came before copies had successors.

| | 0.4.0's client | With ends |
|---|--:|--:|
| One writer, median in µs | 1,159; 1,160; 1,590 | 1,341; 913; 1,515 |
| 64 writers, a second | 18,874; 24,661; 14,279 | 19,227; 26,355; 18,629 |
| The same under keys | 7,224; 7,776; 6,091 | 7,048; 6,395; 7,855 |
| 16 keyed writers of 100 kB over 4 Mbit/s, a second; one run | 4.7, none failed | 4.5, none failed |

## What is left

- A copy outlives a caller that has left by up to half a second: `LateCallsTest.knownIssue…`.
- At a leader of 0.4.0, operators' changes have only the reset of their connections, and so has a keyed call in the window above. Clients of 0.4.0 have nothing.
- HTTP carries no date. A request that reaches its server late, from a proxy or from its client's kernel, begins then.
- Between two partitions, a snapshot or a run can have the later change without the unknown one. The first partition had left that version, and had kept its answer for that reason.

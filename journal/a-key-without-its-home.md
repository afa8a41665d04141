# A key without its home

This is the design of 0.4.0 to 0.6.0. Since 0.7.0 [only a repeat goes on without its home](bugs/key-used-twice-in-outage.md).

Three promises meet. (1) A repeat under a key applies once in all, also across a deploy. (2) In a free-running space, a write goes on if its own
partitions are healthy. (3) A different call under a used key is refused. The brief and the interface make the first; the manual adds the others, and they rank in this order.

A key's *home* is the partition that its hash names. 0.3.0 gave that 2 s and went on, which broke (3) for a home that was merely busy, and (1) across a deploy. [The first fix](bugs/known-W2.md) waited for it, which broke (2).
All keys come from users: neither the client nor the command line makes any up, so none can skip the check.

## The design

- The home decides between calls, as before. The winner then leaves a copy at its *anchor*, a partition that it needs anyway, before it changes anything. A copy outranks the home.
- A home counts as *lost* once a client has found no leader for 2 s and every replica has failed the call (`Outages`). One that is busy holds the call, and is waited for.
- Without the home, a call asks its anchor, and then every partition that is not lost. If none knows the key, the anchor stores it and sends it to the home in a letter.
  Channels are durable, and a deploy waits until they are empty, so the home has it before any other program runs.
- The home may hold a use that never applied. So a letter replaces a use of another program, and every call waits for its own anchor, whose letter may be stuck
  ([the bug](bugs/repeat-twice-home-keeps-void-use.md)).
- The copy always goes to the anchor of the *present* program, which refuses one that was worked out before a deploy. So attempts between two deploys meet there,
  and a search after a deploy sees every copy from before it ([the bug](bugs/late-copy-applies-twice.md)).
- An attempt of 0.3.0 left no copy and named no program. It is found by its replies ([the bug](bugs/repeat-twice-across-release.md)).
- A deploy may have moved the call's anchor. It cannot do so without sealing a hold at every partition, so the anchor knows if one may have in the last 16 minutes.
  Then the call is worked out under the earlier programs, and refused as `unavailable` if one would have anchored it at a lost partition, or if they cannot be fetched.

## What no design can have

Let call A need only partition P, and call B, under the same key, only Q. By (2), A returns while all but P are lost. Then P is lost, and Q returns; they never spoke.
Q is now in the state that it would have if A had never been made, in which (2) makes it apply B. So B applies, against (3). The same argument makes a repeat apply twice if a deploy has moved
it from P to Q, unless Q refuses it; there (1) wins over (2). And two attempts of a take without a tuple's key must meet somewhere, so that take needs the one partition that logs its steps.

This design's remainder is a little wider than that bound, which would take a copy at every partition. A different call applies only if it has another anchor than the first, and either

- the home is lost, and the first call's anchor is lost too, or has yet to store its copy; or
- the first call was made without the home, whose letter has yet to arrive.

A client that can reach no replica of a partition cannot tell that from a loss.

## Rejected

| Idea | Why not |
|---|---|
| A majority of three homes | Two of five nodes take about a third of the partitions, and so that majority for a fifth of the keys. |
| The client tells the home later | A command has exited by then. |
| Always fetch the earlier programs | The first test lost the control group along with the home. |
| The same in runs | No run ends while a partition is lost, and the main job would pay the commit. There a call still waits for the home. |

## Costs

Speed was not measured. By count, a free-running keyed call has one more commit in series and one more row of about 100 bytes, unless its anchor is its home.
While the home is lost, it asks every partition once, and a client's first such call waits up to about 4 s. A write whose first partition is lost now saves none of its other parts.

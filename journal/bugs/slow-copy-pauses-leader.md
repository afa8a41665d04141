# A follower behind a slow link stops a sound majority for the whole of its copy

**Found** by a model that had not written the code. It is open. **Kind:** unavailability; no loss. **Promise:** a minority cannot stop a partition. **Takes:** runs that rewrite a half-full space, and one follower that needs a copy over a slow link.

**Steps.** Three heaps of 200 MB, 84 MB rewritten by each run (2 to 4 s). Node 3 returns behind 8 Mbit/s.
**Expected:** runs go on. **Got:** a run stands for over 30 s, and a write of one tuple gets 503 "node 1: it does not answer". Status says only "catching up on node 3".
At 16 Mbit/s runs took up to 39 s, again and again, and the follower had not caught up after 2 minutes. 0.4.0 ends a node under this load even before the follower returns.

**Cause.** `ImageSender.giveWay` waits for a second attempt as long as the follower writes a piece every 2 s, so the pause is the state's size over the link's rate, with no bound.
`Actor.step` runs nothing meanwhile. journal/counting-old-states.md chose this wait; it needs a bound on the total, or a row among the known issues.

**How often:** 2 of 3 stood for over 30 s; in the third, pauses reached 24.5 s. The control's longest run took 4 s. Pauses recur.

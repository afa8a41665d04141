# A bag that lost its merge reordered the equal values of one write

- **Found by** the model that [ordered them by date](lost-merge-reorders-equal-values.md), which left this open.
- **How it showed.** Twenty jobs of one rank and one write were read in the order of their keys. So were all equal values if the index came in a later deploy.
- **Cause.** A merged tuple had only a date in milliseconds, and none if a rule was sure to consume it. Only a program with a sorted index used the dates.
- **Fix.** A merged tuple that may lie for long gets a number as it starts to wait, which is stored beside its date from level 7 on. A cancelled take and a backup keep it, and a bag that gains a merge passes its row numbers on. A bag that loses its merge is always numbered again in that order.
- **Cost.** A few bytes in a row that such a tuple had already. Every deploy that takes a merge away moves each tuple twice.
- **What lost.** The commit "Check whole tuples on going back, and number merged tuples" also numbered the tuples that a rule is sure to consume, if they outlasted their batch. That is one more row to put, log and remove.
  On one embedded node, 20,000 tuples made 100 hops each through a merged bag. The best of nine took 5.15 s of processor time with those rows, and 3.44 s without, on a busy machine.
  So such a tuple still has no age, as the manual says of its order at a key. If a deploy takes the merge away just then, it counts as arriving at that deploy, behind all others. Tuples that arrive while their rule is paused do get numbers.
- **Also considered.** Numbering that backlog from the leader's tasks when a deploy holds the space. A failover forgets their order, so it would only have narrowed the case, at a cost to every hold.
- **Tests.** `RestoredOrderTest`: one write, a later index, a later merge, a restore and a cancelled take all failed before.
- **Ruling.** That last case stood among the wrong answers for a while. It is none: 0.6.0's manual already said that a merged tuple has no age, and the page on sorting says when such a tuple counts as arriving.

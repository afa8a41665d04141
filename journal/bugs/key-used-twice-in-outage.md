# A different write under a used idempotency key applied during an outage

- **Known as** a row of 0.6.0's known issues. With two of five nodes down, a write was confirmed that the manual promises to refuse.
- **Cause.** A call whose home was lost asked every other partition, and went on if none knew the key. The first use may be known only to lost ones.
- **The choice.** [No design](../a-key-without-its-home.md#what-no-design-can-have) both refuses every such write and lets every new key go on, however many nodes are down. ([For a minority, a costly one could.](../tests-that-changed.md#a-third-reader-before-070)) 0.4.0 chose to go on. But a fault may cost time and never a right answer, so a call now waits for its home, unless its anchor shows that it is a repeat.
- **Considered.** Asking the surviving replica of each lost partition. That keeps nearly all calls going, but a survivor may lag and cannot know it, so the wrong answer would only be rarer.
- **Cost.** While a share of the partitions lack their majority, that share of new keyed calls to healthy partitions waits too. Nothing changes while every partition has a majority, or in a space with runs.
  The search of all partitions went, and with it a known issue about the 16 minutes after a deploy. The commit "Have a new idempotency key wait for its home" holds both designs.
- **Tests.** `KeysWithoutHomeTest.aKeyThatOnlyLostPartitionsKnowIsNotUsedAgain`. That class used to demand that new keys go on, and now demands it only of repeats.
- **Second thoughts.** A second reader, a model, found the proof sound only if a majority of nodes may be down; see [its verdict](../tests-that-changed.md). The wait was kept. It costs time where the other choice gave a wrong answer, and the design that has neither makes every keyed call write to most nodes.
  It stops workers that repeat a lease under its key, so the manual and `worker.py` now lease without one.

# A timer that is overdue when it arrives

**The bound.** Such a timer keeps its place behind earlier triggers, so overdue instants can fire out of their order.

**Proof.** Three triggers arrive at one key: A with the instant 2000, an untimed B, and C with the instant 1000. Both instants have passed.
The order at a key puts A before B, and B before C. The instants put C before A. No order satisfies all three.

Even without B, C may arrive after A has fired, or never. A system that waits for it breaks "an instant in the past fires at once", and waits for good if it does not come.

**Tries to refute it.**

| Idea | Why it fails |
|---|---|
| Let C pass B | A deposit with a past instant then passes an earlier statement. [The mirror image](../bugs/due-instant-overtaken-at-its-key.md) was reported as a bug. |
| Hold in place only the timers at B's key, so that others keep the order of their instants | Those that came due before A must still start before it, so they are held too. And a promise could not rest on it, since the second argument holds at every key. |

**The advised way** is to compare the instants in the rule.

**Test.** `tools/bounds/overdue-timer-keeps-its-place.py`.

# A younger trigger passed a dozing one that could fire

**Fault.** A younger task woke the [dozers](overflow-locks-out-inputs.md) at its key once, before it was tried. If an input came during its round, it took that input from an older task. `DozingTest` showed it.

| Option | Result |
|---|---|
| Always yield, and let lanes take all to one round | Right, but with 200 dozers at a key, changes at *any* key of their types starved the younger task. |
| Keep the woken dozers' keys until the younger task has fired | That is the memory which the node lacks. |
| Fire if the inputs have the same values as before the yield | A row may have changed and changed back. |
| **Yield when about to fire, and again only if one of its own keys has changed** | Chosen. |

**Fix.** A task that is about to fire, or to fail, wakes the dozers that are due at its key, and watches its own keys (`Yields`). If none has changed at its next turn, the dozers were tried on just the inputs that it has,
so it fires as if it had done so then. If they keep changing, its lane's escort takes them all to one round. A task that cannot fire no longer wakes anybody, so a sweep does not start again for each dozer.
A woken dozer is never set aside as untried, where it would lose its place.

**What is left.** If its own keys keep changing *and* the dozers at its key do not fit one round, it waits for a lull. That is a stall in place of a wrong order, and is a known issue.

**A wrong guess.** The first test of starvation had 30 dozers at a key, and passed without `Yields`, since the escort held them all.

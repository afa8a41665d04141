# Keyed takes over HTTP ended a node

**Found** by a test of this round's fixes on real processes, by a model. 0.3.0 did not have it.

**It showed** on a heap of 256 MiB, with a bag of 1 KB jobs filled to its quota. Four workers took 500 at a time, each call under a new
`Idempotency-Key`. The node ran out of memory after 32,000 to 43,000 of 142,000 jobs.

**Cause.** `Replay.keepAliveDuring` sets a timer of 30 s, which cannot be cancelled, to renew a waiting take's key. It took care not to hold the
take's result, but it held the `Replay`. That leads through `renewKey` to the call's `AsyncSpace`, its check `beforeChange`, the HTTP call,
and so to the decoded tuples. No account was charged for them.

**Fix.** The timer reaches the `Replay` only through a reference that is cleared when the take ends. It is set in a static method,
so it cannot capture `this`.

**Cost.** A small timer still stays for up to 30 s after each keyed take. Speed was not measured.

**Test.** `RepeatsTest.aKeyedTakeThatHasEndedHoldsNothingOfItsCaller` keeps a weak reference to a reply that the space's check refers to.
Without the fix, the reply outlives the collections. The finder's script passed three times of three, and so did its control, once.

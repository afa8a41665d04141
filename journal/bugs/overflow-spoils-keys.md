# A rule's stack overflow put another space's row under a wrong key

**Found by** an outside test of the core, by a model.

**How it showed.** A rule recursed without end, emitting tuples with text keys, and was rightly parked. The next row written to
another space was acknowledged, but a read by its key found nothing, and a second write made two rows with that key. 0.2.0 had it
too.

**Cause.** Each thread hashed keys with one `MessageDigest`, which resets itself only when it ends normally. The hash is the
deepest call under `emit`, so that is where the stack overflowed, and the half-fed digest served the thread's next key.

**Fix.** Each key gets a copy of a blank digest. The other state that a thread keeps beneath a rule's code was read for the same
mistake: `KeyRows` empties its buffers before use, and `Scratch` can at worst forget an array.

**Cost.** One short-lived object for each key that is not a `Long` or an `Integer`; not measured, and Meridian has no such keys on
its main path. Rows that an earlier release misplaced stay so; only a scan or a take without a key finds them.

**Test.** `KeyingTest` computes a key at every depth on the way back from an overflow.

**On the way.** `reset()` before each use was the obvious cure, but the JDK's does nothing when its count of bytes is 0, and an
overflow can also fall inside a reset.

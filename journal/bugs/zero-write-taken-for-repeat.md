# A different write under a used key is taken for a repeat (open)

**Found** by an outside test of the core, by a model.

**It shows** when a key is used for a write that leaves off an added field, and then again, by mistake, for the same write with that field at its default. The second should be refused. It gets the first one's reply, and is not made.

**Cause.** `Replay.stableLength` hashes a tuple without its trailing zeros, so that a repeat is known across a deploy that adds a field.

**Not mended.** The exact lengths could go into `FirstUse.places`, and be compared when both uses name one program. But a true repeat has other lengths too, if its caller was restarted with the newer record.
That repeat would be refused, and a caller that believed the refusal would write twice. The bytes cannot tell the two cases apart, so this favours the caller that keeps the rule. It was weighed by reading; no code was tried.

**Test.** `tools/known-issues/zero-write-taken-for-repeat.py`, which is expected to fail.

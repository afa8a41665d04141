# Storing a keyed write's plan

**The problem.** A key's use held only hashes: of the call's bytes, of its program, and of where it went. A repeat had to work all of that out again.
That tied two things together which have no business with each other.

- The cut into pieces had to be the same under every program and release. So it ignored trailing zeros, and [rows of zeros made pieces of 62 MB](bugs/zero-rows-too-large.md).
- After a deploy that moved or changed the tuples, a repeat had to fetch and run the first program. It then needed the control group, the jar and the memory to load it.
  It also had to guess [which program had read a text](bugs/rollback-cuts-long-write.md).

[The first design](repeats-and-stale-requests.md) had rejected storing each tuple's partition, because that grows with the write.

## The design

From level 5 on, a write's use is followed by a `WritePlan`: the size of each piece, each tuple's partition, and a hash of the text if there was one.

| The repeat | How it is known | What it sends |
|---|---|---|
| The same tuples, which a deploy has moved | Laid out by the plan, they hash to the first session. | The pieces, to their first partitions. One that never applied is withdrawn and moved, as before. |
| The same text, which a constructor now reads otherwise | By the text's hash | The same. |
| The same text, which the program now refuses | By the text's hash | It only asks for the pieces' replies. |

The session and the request ids are those of level 4. So an attempt from before `cluster finalize` and one from after it meet, and both follow whichever use was stored.
A use without a plan means the old cut (`WriteBatch.withStableCut`).

Three things on the partitions had relied on a use being small and all uses of one call being equal. Each has a test that failed.

- Replies over 256 bytes gave way to a refusal after 11 minutes, and a repeat that was still being retried failed. Uses now stay for all 16.
- A home kept its own use against a letter under the same program. Two attempts can now differ in their plans, so the anchor's word replaces it.
- Asking for a reply did not wait for a cut, as the write's own acknowledgement does. Completions had that gap too.

## Options

| Option | Verdict |
|---|---|
| A second hash of the tuples, in the caller's order | Not needed. The plan restores the first order, so the session serves, and a first attempt hashes its tuples only once. |
| A hash by field name, the same for a record and its JSON | Not built. It needs a second encoder for every field type, on the path of every keyed write, and only spares the fallback below. |
| Cutting every piece by its real size | Rejected. If an accepted loss takes a use away, only equal cuts keep a repeat exact. The old rule stays, and the real size only ends a piece at 1 MiB. |
| Refusing whatever the plan does not recognize | Rejected. A true repeat that 0.4.0 answered would be told to use a new key. |
| Plans for takes, removals and completions | Not built. A take needs the first program to decode a type that was left out, and a completion has no key to store one under. |

## What still runs an earlier program

We had hoped to delete that. It remains for takes, removals and completions, for a call whose home is lost just after a deploy, and as the fallback of a write that its plan does not recognize.
That is a different write, a Java record whose arrays a deploy has packed, a text that was spelt anew, a refused text that is saved only in part, or a write with over 128 KiB of placements.

Once level 4 is gone, `LaterParts` can go, and so can the search for calls of 0.3.0 in `EarlierAttempts`. The stable cut then serves only that search.

## Costs

By calculation, a plan has about 3 bytes for each partition, 9 for a text, and the binary logarithm of the number of partitions in bits for each tuple.
For 1,000 rows in 64 partitions that is about 1 kB, beside about 3.8 kB of replies. A keyed write over HTTP also hashes its body once. Speed was not measured.

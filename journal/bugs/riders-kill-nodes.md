# Tuples that rode in a release ended nodes

**Found** by an outside test of the fix for [emit-order](emit-order.md), by a model. No release has it in this form.

**It showed** with 4,000 tasks that each emit a trigger to a bag that is read with `all` on another partition, and then 1,000 tuples of one byte.
A node of 400 MB stopped, out of memory.

**Cause.** To keep their order, those tuples rode in the round's release. Each was kept as objects of about 100 bytes until then, while the round's
bound counted one byte for it. The release was one piece, which its receiver took in one step.

**Fix.** Nothing rides. [Every emit goes on the channel](../returning-lent-rows.md#emits-go-ahead-of-the-release), and changed rows are encoded at once and leave in pieces.

**What failed.** Looking for the crash with a few large tasks. The limit on one task's memory parked those first.

**Cost.** A new kind of letter. Speed was not measured.

**Test.** `RoundOutputsTest.manyTuplesDoNotTravelInOnePiece` and `norDoManyRows`.

# A read of a large row needed every partition (mended in part)

**Found** by a model's check of reads during an outage.

**It shows** as 503 for a read of a table's key whose row has 256 KiB, while another partition is down.

**Cause.** A leader stops adding rows to its answer at that size, and did not say whether any were left. So the client read a snapshot, which needs all partitions.

**Fix.** A leader that has reached that size looks for a further match in the same turn. If there is none it says so, in a field that 0.5.0 leaves empty and ignores, and the client uses the answer.

**Cost.** None. Such a row now travels once.

**Test.** `LostMajorityTest.aLargeRowIsReadAtItsKeyButNeverInPlaceOfSeveral`.

**On the way.** Rows that need several pages, or that go on after 256 KiB, still need a snapshot, since all their parts must show one state. A version that only one partition keeps was not built. Asking a second time whether more rows follow would mix two states. That stays the known issue `large-row-read-needs-all-partitions`.

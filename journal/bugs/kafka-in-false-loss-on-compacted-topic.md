# A change of leader on a compacted topic looked like a lost log

**Found** by a new tester of 0.7.0, a model.

**Symptom.** `kafka in` stopped at every start with "Kafka has lost the end of its log", and nothing was lost.

**Cause.** A batch that is cut by size can end in a gap, which then became its witness, with no hash. The next leader had not compacted yet, and its record there differed from "no hash".

**Fix.** A gap proves nothing but its epoch. A transaction's marker, which had no hash either, now has a fixed one, since no replica has a record in its place. 0.7.0 reads that as any other hash. The space's own witness keeps 16 bits, of which the value 0 now proves nothing, so it misses two such losses in 65,536, not one.

**Test.** `uncompacted_successor` in `tools/kafka/replica_mishaps.py`.

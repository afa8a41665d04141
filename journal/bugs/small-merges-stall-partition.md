# A small write into a merged bag stopped its partition for 20 s

**Found** by an outside test of the core, by a model. It came with [the spreading of merges](../owed-merges.md), and was never released.

**It shows** when one write has 20,000 short lines that go round twenty merged tuples of 100 kB. Each node wrote 1.9 GB, and the partition answered 503 for about 20 s. 0.5.0 wrote 4 MB.

**Cause.** Owed arrivals were merged oldest first, and a batch stopped once it had rewritten its share. So each entry merged about five lines, and logged five whole tuples. In a space with runs, `RunAdmission` cut a write in the same way.

**Fix.** Owed arrivals are stored by place, in the order of each place's first arrival, and a batch goes on at a place that it has already rewritten. Only the order at one place can change a result. From level 6 on, `RunAdmission` cuts nothing.

**Cost.** One batch makes all the owed merges of a place, as in 0.5.0. Until `cluster finalize`, a space with runs still cuts such a write into many entries.

**Test.** `LargeMergesTest.linesThatGoRoundTheKeysRewriteEachTupleAboutOnce`. Without the fix the leader wrote 169 MB, and 265 MB in runs, against a bound of 18 MB.

**Expected to fail.** The script `unfinalized-small-merges-stall-partition` shows what is left: 8,000 lines wrote 1.1 GB, and 3 MB once finalized.

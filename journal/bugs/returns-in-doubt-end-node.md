# Returns by id ran a node out of memory

**Found** by an outside tester of 0.7.0, a model. **Kind:** crash. After some 240 of the 1,000 tuples of one keyed take had been returned, a node with 512 MB died. The tuples took 2 MB.

**Cause.** Each return takes its tuple out of the take's stored reply. It appended the shortened reply to the log of replies, where the old copies stayed for ten minutes.

**Fix.** The reply is replaced in its row. The review had proposed to leave the reply alone, and to filter it at each repeat. A leader of 0.7.0 would not filter, so that would have had to wait for `cluster finalize`.

**Test.** `LateReturnsTest.returnsByIdTakeNoRoom`.

**Cost.** None. Each return still encodes the reply once.

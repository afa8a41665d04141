# A made-up id gets a row that is no reply

**Found** by `BadCallsTest`, once a new kind of request had shifted its draws.

**Symptom.** A call whose id a faulty client had made up was answered with bytes that are no reply.

**Cause.** The tree of sessions also keeps packed replies, receipts and lapsed takes, under fixed sessions such as 0. Only its empty rows were told from replies. The shipped clients draw 128 random bits for a session, and do not meet them.

**Fix.** A stored row that does not decode as a reply has the call refused as invalid. Only repeats pay for that decoding.

**Test.** `BadCallsTest.everyAbsurdCallToAPartitionIsAnsweredAndTheSpaceGoesOn`, unchanged.

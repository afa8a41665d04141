# A write that had failed on one held row kept its other rows locked

**Found** by a new tester of 0.7.0, a model.

**Symptom.** Beside a lost partition, a write of a held row and ten others got 503. All ten then failed every read, write and task until the outage ended. Dead copies of such writes also filled the queue, so unrelated completions got 429.

**Cause.** A call queues for all its keys at once, and so becomes the holder of the free ones. Only takes ever left that queue, and even their claims stayed.

**Fix.** Every call leaves the queue for keys after 5 s, with its claim, and is refused with the cause, so a caller that still waits sends it again. A write behind older triggers stays while its caller does, since a backlog is no fault. When it leaves, its bytes are freed and only its place is kept, for the next copy: without that, a write behind a backlog of over 30 s would never get through.

**Test.** `AbandonedCallsTest`.

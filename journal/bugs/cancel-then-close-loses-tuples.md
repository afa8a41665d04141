# Cancelling takes and then closing lost tuples

**Found by** an outside test of the clients, by a model.

**How it showed.** A worker cancelled its open takes and closed its connection. Of about 70 cancelled takes, 10 to 30 lost their tuples, with no error.

**Cause.** `close()` waited neither for a withdrawn take's reply nor for the tuple to go back.

**Fix.** The client knows its open takes (`OpenTakes`). `close()` withdraws them and waits for each [handover](../handing-over.md) to end, also in a thread that
was interrupted. Called from one of the client's own callbacks, it finishes on another thread.

**Cost.** After a take, `close()` waits for one commit, and for up to 5 s if the partition does not answer.

**Test.** `TakersThatLeaveTest.aClientThatCloses…`.

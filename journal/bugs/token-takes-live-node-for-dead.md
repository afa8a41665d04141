# A node that had not heard of a token passed for dead

- **Found by** an outside test of access control, by a model.
- **How it showed.** With a token made during a cut, `cluster status` called the cut-off node `down`, and `cluster remove` removed it while it ran.
- **Cause.** A node closes a login that it cannot judge yet. The commands listed the ways in which a running node can refuse them, and took all else for death.
- **Fix.** The list is reversed: whatever sends a node's greeting is running. If it then gives no status, it is `unreachable`, and cannot be removed. That also covers a node that is starting.
- **Considered.** A "not yet" from the node needs a new message, which 0.5.0's nodes would not send.
- **Cost.** Status takes up to 3 s longer while such a node exists.
- **Test.** `AccessTest.aNodeThatHasNotHeardOfATokenIsStillSeenToRun`.

# Ctrl-C at a busy partition lost a take's tuple

- **Found by** an outside test of earlier leads, by a model.
- **How it showed.** A reply to `blackboard take` was lost while 30,000 calls waited. After SIGINT it printed nothing, and the row was gone for good.
- **Cause.** [The withdrawal was refused](busy-partition-refuses-withdrawal.md) for the 5 s that the process waits.
- **Fix.** That one's.
- **Cost.** None beyond it.
- **Test.** That one's, and the outside script on real processes.

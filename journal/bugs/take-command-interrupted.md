# `blackboard take` lost its tuple on a signal

**Found by** an outside test of the clients' open leads, by a model.

**How it showed.** `SIGINT` came within 55 ms of the tuple. In 7 of 12 tries the tuple was gone, and nothing was printed.

**Cause.** The process ended between the commit and the print.

**Fix.** A shutdown hook withdraws the take, or lets the printing end (`Printout`). If the output's reader is stuck for a second, the line in doubt goes to
standard error and the rest go back, by the take's [handover](../handing-over.md).

**Cost.** The command ends one commit later.

**Test.** `TakersThatLeaveTest.aCommandThatIsStopped…`.

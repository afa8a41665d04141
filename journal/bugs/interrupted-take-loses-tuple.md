# Interrupting a take lost its tuple

**Found by** an outside test of the clients, by a model.

**How it showed.** Threads were interrupted at about the time of their takes' replies. About 1% of those got `Unknown`, and their tuples were nowhere.

**Cause.** `Futures.await` cancelled the future and ignored the result. If the tuple had come in between, nothing gave it back.

**Fix.** When the cancel fails, the call returns its value, and leaves the thread's interrupt flag set. That covers leases, watches and mirrors too.

**Cost.** None.

**Test.** `FuturesTest`.

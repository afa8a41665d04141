# A task was parked for memory that another space took

**Found by** an outside test of the core, by a model.

**How it showed.** A task made garbage for three seconds and held nothing. Meanwhile another space stored 120 MB, and the task was parked for holding a sixth of the heap.

**Cause.** All growth of the heap was put down to any task that had allocated as much.

**Fix.** A stopped task is judged by what the heap loses as it ends, and runs again if that is little: see [whose memory](../whose-memory.md).

**Cost.** The task runs twice.

**Test.** `RetrialTest.aPieceThatOnlyLittersEndsWellThoughOthersFillTheHeap`.

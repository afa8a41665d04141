# Writes were refused as `full` after a crowd of readers had left

**Found** by CI, once, in `GreedyReadersTest`. That test was at first given 30 s to see a write taken, which hid the bug; it demands the write at once again.

**It showed** on a real node with 62 MB of tuples in a heap of 147 MB: after 3 of 4 crowds, the next write got 503.

**Cause.** `HeapBudget` had collected while the crowd's replies were live. Its verdict stood for 30 times the length of that collection.

**Fix.** A verdict notes what the account held. Once the account has fallen by the excess, the next caller collects again before it gets an answer.
If the heap is still full, the next such look takes twice the fall. Simply lifting the verdict would have let a heap that is really full creep up, a little with each crowd.

With that alone the test failed once more, on a branch with other changes, and was not caught again. By reading, the doubled fall can exceed all that a crowd held. So a verdict that met a crowd is also judged again once that has left.

Showing it also found [a crash](crowd-of-readers-ends-node.md), and memory that stayed after the crowd without being charged.

**Cost.** Up to about six more full collections for each timed one, and only while the heap is full and the account is falling.

**Test.** `GreedyReadersTest`, after each crowd.

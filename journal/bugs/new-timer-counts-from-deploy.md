# A timer that a deploy added counted from the deploy

**Found** by an outside test of spaces in runs, by a model.

**It showed** when a tuple had waited 22 s and `expireAfter(20 s)` was deployed. It expired 20 s later, and not at once.

**Cause.** Only the tuples of a timed bag had their arrival noted. The others got the time at which the new engine first saw them.

**Fix.** `Ages` keeps what a later timer needs.

| Bag | How its tuples are dated |
|---|---|
| Plain | Rows are numbered as they arrive. While a bag holds a tuple, the first entry of each second stores the last entry's next number and time as a *mark*. A tuple gets the time of the first mark above its row, so never too early a time. Old marks are thinned out to a fiftieth of their age. |
| Merged | Its rows are not numbers, so each tuple gets a note, unless a rule without a guard, a timer or an input that can be missing will consume it. |

An idle partition did not log its clock, so a restart would have taken all the idle time from every age. It now logs it every 10 s while a bag holds a tuple.

**Cost.** A mark is a row of about 45 bytes, at most one a second, in an entry that is written anyway. By the rule for thinning, a year of writes leaves under 2,000.
A merged tuple that may lie for long takes 44 bytes more, so fewer fit. An idle partition with bag tuples writes one small entry every 10 s. Speed was not measured.

**Test.** `AddedTimersTest`. Its first version saw timers fire up to 138 ms early. It had measured by the world's time, on which a simulated node's clock gains with each reading.
`ParkedArrivalsTest` then failed: a dated tuple in a very low row was taken for one that a merge had parked, which reordered its key. Timed bags had that fault already.

**What remains.** A plain tuple's age comes from its row number, which a restore and a change of merge draw anew. Neither carries the age of a tuple without a timer.
A merged tuple that was stored before its rule was paused or removed, or by an earlier release, is dated when the timer comes.

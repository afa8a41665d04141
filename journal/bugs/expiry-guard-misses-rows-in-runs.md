# A mistyped age deleted rows unasked if no finished run had them

- **Found by** an outside tester of 0.7.0, a model.
- **How it showed.** While a paused rule held a run open, 1,000 rows were confirmed. A deploy of an expiry of 90 hours, for 90 days, exited with 0, and all were deleted.
- **Cause.** The guard counted on the last finished run, which lacks the inbox and the open run. It asked nothing if no run had finished, and it went by the operator's clock.
- **Fix.** The guard is one more judge of the deploy's hold, which sees all that. A snapshot is judged first, so that the hold reads only the changes. If a fresh snapshot already has due rows, the deploy is refused without a hold. If the hold finds some, it reads the table whole, and lets each waiting change replace its row, so the count is exact. The time is the middle one of the control group's clocks.
- **Test.** `ExpiryGuardTest`.
- **Cost.** A deploy with a harsher expiry now holds the space, and so needs all its partitions. In runs it waits up to 3 s for a fresh run. If none comes and there are due rows, the hold lasts as long as reading the table does.

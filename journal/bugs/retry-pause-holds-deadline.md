# A job's deadline did not fire in its pause between attempts

- **Found by** an outside tester of 0.7.0, a model, which used the product from the manual.
- **How it showed.** A job that was due in 5 s was leased and given back, with a pause of 40 s. Its `at` rule fired 36 s late, and `await` said "finished" meanwhile. A bag's expiry and a rule that cancels the job waited too.
- **Cause.** The pause is stored as a lease that nobody holds, and rules passed over all leased tuples. That was by design, but the manual promises a deadline that does not slip.
- **Fix.** Rules no longer take a pause for a lease, and the tuple gets its tasks again as the pause begins. Clients still wait it out. What is stored is the same, so a leader of 0.7.0 only delays the rules as before.
- **Tests.** `RetryPausesTest`. Half of the simulator's retried jobs now have a deadline.
- **Cost.** A task on a leased tuple's type reads the lease's row instead of testing for it. That was not timed.

# An added `Instant` fired a deadline on all stored tuples, and kept all stored rows from expiring

- **Found by** an outside tester of 0.7.0, a model, which listed both as unsafe defaults.
- **How it showed.** A deploy that added a field and a rule with `at` on it fired that rule at once on every stored tuple. A deploy that added a field and an expiry by it never removed a stored row. Neither said a word.
- **Cause.** An added `Instant` reads as 1970. `at` takes that for the past, and an expiry for "not set".
- **Fix.** The deploy's guard counts both, and refuses without `--expire-rows`. It tries a rule with `at` if its trigger has ever gained a field: in a hold if the rule or a field is new, and otherwise only on a snapshot. Any overdue instant before 1980 counts, since rules add to the field. `explain` says of a row that its time is not set.
- **Weighed and not built.** Letting `at` pass over 1970 would stop deployed programs that use it for "now", and would miss "placed plus 30 minutes". Dating rows at the deploy would rewrite the whole table, and invent data.
- **Test.** `ExpiryGuardTest`.
- **Cost.** A short hold for such deploys, and later ones read that bag once.
- **Later writes.** An older client could still write a tuple without the field, and have it confirmed and cancelled. Such a write or output is now refused, by the client if it has the program, and by the leader. The left-out field must be [the cause](sound-write-refused-as-undated.md) of an instant before 1980. An explicit 1970 still means "now".
  We weighed parking its task. That would also park the stored tuples that `--expire-rows` has let go, and the writer would never hear of it. The price of refusing is that a program which reads a missing field as "now" must say so. `MisreadTimesTest` has the cases.
- **What is left.** A merged bag is not checked, since its merge may supply the field.

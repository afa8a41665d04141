# Without runs, a row expired past a trigger at another key

**Found by** the model that gave expiry its place among writes and triggers, which left it open.

**How it showed.** A `Touch` at one key names a session's row at another. It was confirmed in time, its task was held up, and the row expired.

**Cause.** A row's partition sees only its own triggers, and a space without runs has no moment at which all earlier work is done.

**Fix.** When an expiry has found due rows, it asks every partition how long its oldest untried task has waited, among the rules that name an expiring table by a key function. It then goes by the time of its question less the worst answer. A partition that has just made its tasks anew cannot tell their ages, and says so.

| Option | Verdict |
|---|---|
| Each partition answers once its older tasks are done | It must remember the question through a change of leader. |
| Carry the lag in the reports and phases | Those flow only while there is work, and every space would pay. |
| **Answer at once with a lag** | No state at the one who answers. The letters are of level 8. |
| Wait only so long for a silent partition | That is the case that was found. To delete late is safe. |

**Test.** `ExpiryOrderTest.withoutRunsItWaitsForATriggerAtAnotherKey...` and `itWaitsForSuchATriggerInABacklog`.

**Cost.** Such tables lose no rows while any partition is down, also if the key function gives the trigger's own key, which cannot be told. A partition with due rows asks twice a second at most, and every 10 s among 1,000 partitions, so rows can go that much later. It was not timed.

**Left.** A trigger whose rule only emits the renewal is not counted. Nor is a task that waits for room, since the expiry may have to make that.

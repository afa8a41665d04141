# Keyed takes of a record with an enum starved each other, and passed over the first match

- **Found by** an outside test of the core, by a model. Both came with the fix for a keyed take that met an unknown constant.
- **How it showed.** 200 workers took 486 of 1,000 jobs in a minute, where 0.5.0 took all in 3 s. And an ordered take missed a first job that a task kept replacing.
- **Cause.** Each such take read the next 17 tuples, and took only from those.
- **Fix.** A take names tuples only if its record is known to lack a constant, and in an order only the first. Otherwise it tells the leader the revision for which it knows that, and is sent back after a deploy. That also covers tables and merged bags.
  A record whose constructor can refuse a value is now tried on the next matches too, where it used to consume a whole batch and end as `Unknown`.
- **Considered.** Naming the tuples for every checking constructor would close the last race, and bring the starvation to ordinary records.
- **Cost.** One more read for a keyed take of a record with such a constructor, a set or a map.
- **Test.** `ManyTakersTest`, `TakesAcrossUpgradesTest`.
- **Expected to fail.** Takers that lack a constant still slow each other, as `TakesAcrossUpgradesTest.knownIssueKeyedTakersWithAnOlderEnumSlowEachOther` shows.
  In 0.6.0, 600 of them needed 8.3 to 11.1 times as long as others (8 histories). Since a take that misses [names more](keyed-take-consumes-refused-tuple.md), they need 1.6 to 3.2 times as long (64 histories), or about 0.6 simulated seconds against 0.27.
- **A wrong guess.** One history gave a factor of 1.5, and the bug was taken for mended. But all takers still name the same 17 tuples at first, so 600 of them sent 1,357 to 2,691 takes (24 histories).
  Naming more from the start would make every lone taker read and decode hundreds of tuples, and was not tried.

# Keyed takes of a record with an enum starved each other, and passed over the first match

- **Found by** an outside test of the core, by a model. Both came with the fix for a keyed take that met an unknown constant.
- **How it showed.** 200 workers took 486 of 1,000 jobs in a minute, where 0.5.0 took all in 3 s. And an ordered take missed a first job that a task kept replacing.
- **Cause.** Each such take read the next 17 tuples, and took only from those.
- **Fix.** A take names tuples only if its record is known to lack a constant, and in an order only the first. Otherwise it tells the leader the revision for which it knows that, and is sent back after a deploy. That also covers tables and merged bags.
  A record whose constructor can refuse a value is now tried on the next matches too, where it used to consume a whole batch and end as `Unknown`.
- **Considered.** Naming the tuples for every checking constructor would close the last race, and bring the starvation to ordinary records.
- **Cost.** One more read for a keyed take of a record with such a constructor, a set or a map.
- **Test.** `ManyTakersTest`, `TakesAcrossUpgradesTest`.
- **Left until [0.7.0](keyed-take-consumes-refused-tuple.md).** Takers that lacked a constant still took turns: 600 took 2.5 simulated seconds in place of 0.24.

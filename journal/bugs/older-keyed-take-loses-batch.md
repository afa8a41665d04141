# A keyed take with an older enum consumed a batch and delivered nothing

**Found by** an outside test of the clients, by a model.

**How it showed.** One of 100 tuples had a constant that a deploy had added. An older client took them under an idempotency key, got `Unknown` at each try, and left the bag empty.

**Cause.** A partition knows how many fields a taker has, but not which constants. A plain take gives back what it cannot decode, and a keyed one cannot.

**Fix.** `Screening` reads the next matches first, and the take names only those that the record holds. It names a few more than it wants, so that other takers seldom leave it with none. Keyed leases do the same.

**Cost.** One more round trip for a keyed take or lease, by the caller's own record, from a plain bag that has an enum.

**Test.** `TakesAcrossUpgradesTest.aKeyedCallWithAnOlderEnumPassesOverNewerConstants`.

**On the way.** Sending the constants to the partition would be exact, but needs a new format. Naming the tuples to pass over would miss one that arrives in between.
A row that keeps changing is never taken as it was read, so tables and merged bags are screened only once the client knows that it lacks a constant. Until then, and for a caller's stricter constructor, the tuples wait under the key for a repeat with a record that accepts them.

# A restore was refused as the fifth node left

**Found** by the simulator: seed 42001938 of `MEMBERS` at 332b07ec.

**It showed** as "5 replicas need 5 nodes", from a restore that had asked for no count. On four nodes it should give the space three. Nothing was lost.

**Cause.** `Restore` chose five by a map that it had just read, and the node's removal came before its request.

**Fix.** If its own choice of five is refused, and a new map has too few nodes, it asks for three and warns as usual.

**Cost.** One more reading of the map after such a refusal.

**Test.** `RestoreBesideDrainTest`.

# A path drove a segment of 0 ms there and back

- **Found by** a long run of `FewestZonesTest`.
- **How it showed.** The time was right, but the path had a needless loop.
- **Cause.** A search drops loops between vertices. This one came back to its node as another copy, and tied with the path without it.
- **Fix.** `FreeLoops` drops a loop of no time if the car may drive the rest without it, at the same cost.
- **Cost.** One pass with a hash table over each path on a map.
- **Test.** `FewestZonesTest` now tries every path without each of its loops, and always runs a town that shows it.

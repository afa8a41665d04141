# Nothing tells which clock is right

A lone node's clock is ten minutes fast, or the node was down for ten minutes. It sees the same. Likewise, of two clocks that differ either may be right, so to follow the slower is late in one history, and to follow the faster is early in the other. A timer that has fired cannot be taken back, so the slower counts.

| Try at refuting it | Why it fails |
|---|---|
| Compare with the time since boot | It shows that the clock was set, but not whether that was a mistake or a correction. A reboot hides even that. |
| Count a `ttl` on the partition's clock | That stands still in an outage, so yesterday's closures would come back. It is what `after` does. |
| Ask the clients | They are more clocks that can be wrong together, and none may be there. |

`tools/bounds/lone-node-goes-by-its-clock` and `InstantsTest` test the bound.

# A retry dropped what had been parked in front of the cells

- **Found by** a reading of the rules, by a model. It is what [two](parked-door-loses-rows-at-switch.md) earlier [fixes](retry-loses-closure.md) left open.
- **How it showed.** A gate's task failed just before a switch, and the loader died. After `parked --retry all`, an acknowledged closure was gone, and lookups were answered.
- **Cause.** No rule could tell a retried write from one that came after the switch.
- **Fix.** [The runtime tells it](../a-task-that-knows-it-is-late.md), and `Stranding` parks a copy until a loader has listed it.
- **Also.** An origin's change told the release so by a tuple without its name. If that task failed at the switch, the change was lost with nothing to list. It now carries the origin.
- **Tests.** `FailuresAtASwitchTest`, at a gate, a door, a cell, an incident and an origin. `GuardedBagsTest` for the runtime.

# An added segment opened a zone behind another, or by way of an island

**Found by** a model, reading the fix of [added-segment-opens-zone](added-segment-opens-zone.md). It was then shown on real
processes.

**How it showed.**

- Behind a ferry for customers, a segment added in or beside a zone sent trips between open roads through that zone.
- With one segment to an island and one from it into a zone, trips on the main network crossed the zone.
- A segment between a zone on one island and another island gave trips between them no route.
- The new tests found two more. A segment from a zone to a bollard on the network drew trips to the bollard through the zone. And
  with no added segment, a network with a one-way road to the main one had no zones of its own.

**Cause.** A label held the phase at the main network only, and one bit for the part of the map. Networks behind zones were found
in each phase's copy by itself, and not at all for through traffic.

**Fix and cost.** See [Phases by area](../phases-by-area.md), also for the one form that stays open. The map must be loaded again.

**Test.** Seven tests in `MapRulesTest`, from `anAddedSegmentOpensNoZoneThatLiesBehindAnother` on. `RandomZonesTest` now checks
the invariant on each path, also in 40 towns with four nested districts, islands, bollards and 24 added segments; 300 passed once.

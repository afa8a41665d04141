# A trip to a position cut through a destination-only zone

**Found by** an outside test of Meridian's maps and files, by a model.

**How it showed.** A zone's street was the `from` of a turn restriction at its far end. The route to the next node went round the
zone in 672 s, and the route to a position 1 m before that node went through it in 160 s.

**Cause.** A car that came out of a zone was stopped only in a state that open roads also lead to. A restriction gave it a state
of its own, so it drove on. It could not end at those nodes, but a trip to a position ended from every copy of the segment's first
node.

**Fix.** The phase `PASSING` and the flag `BY_DETOUR`; see [Zones behind zones](../zones-behind-zones.md).

**Cost.** The map must be loaded again. A lookup to a position reads one more label for each copy.

**Test.** `MapRulesTest.aTripToAPositionBeyondAZoneGoesRoundIt`. `RandomMapsTest.destinationOnlyRoadsCutNothingOff` now also
checks positions.

# An added segment let cars pass a bollard

**Found by** an outside test of Meridian's maps and files, by a model.

**How it showed.** A one-way street that began at a bollard was opened the other way with `add=true`. Routes then passed the
bollard.

**Cause.** An added segment led from every copy of its first node to the copy of its second where trips begin. That copy may go
anywhere: past a barrier, or through a zone from its mouth.

**Fix.** Copies are flagged at the load. An added segment ends at a barrier's own vertex, and at a zone's mouth at the copy for
through traffic. It does not leave from a copy that has been stopped by a barrier, or has come out of a zone.

**Cost.** The map must be loaded again to get the flags; without them the edges are as before, so `reset` still finds those that
were added. A segment that was added inside a zone could still join it to the network, until
[added-segment-opens-zone](added-segment-opens-zone.md).

**Test.** `MapRulesTest.anAddedSegmentLeadsToABarrierButNotPastIt` and `anAddedSegmentAtAZonesMouthSendsNoTrafficThroughIt`.

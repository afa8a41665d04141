# An isochrone left out a street that traffic had reversed

- **Found by** an outside test of routing, by a model.
- **How it showed.** Routes reached five points of the street in 28 to 81 s, and all lay outside the area of 300 s.
- **Cause.** Only loaded directions were drawn.
- **Fix.** An added segment is drawn if it is the other direction of a loaded road.
- **Cost.** One lookup for each added edge in the area.
- **Test.** `IsochronesTest`, whose towns now have contraflows.
- **On the way.** The suggested test of the opposite slot would miss most streets near a restriction or a zone: their two directions join different copies.

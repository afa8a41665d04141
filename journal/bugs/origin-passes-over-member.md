# A route from an origin passed over its nearest member

- **Found by** an outside test of routing, by a model.
- **How it showed.** After a closure the route took 720 s, although one member needed 94 s by crossing a second zone. Reach sets did the same.
- **Cause.** The members on the main network share a source in the index. It finds the least cost, and a cost puts crossings before time.
- **Fix.** The source is still exact for an end on the main network, where no route may cross a zone. For any other end, `MemberSearch` searches back to the members that could be faster. A reach set groups the members that reach each other without a crossing, since those cross equally many zones to every end, and `JointClimb` searches from each group at once.
- **Cost.** On a map with zones, a route from a set to an end off the main network takes a second search, away from the HTTP threads, and a regional service fetches the cells for it. A reach set of a set takes two more searches among its members, and a further listing for each group that closures have cut off. Not timed.
- **Test.** `FewestZonesTest`, which had an exception for this case and now has none.
- **On the way.** Searching again only if the best route has a crossing would miss an end inside a zone, whose best route has none. Searching from each member singly would make one closed depot cost a thousand listings.

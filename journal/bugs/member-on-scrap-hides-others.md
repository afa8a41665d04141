# A member on a scrap of road hid the other members

- **Found by** an outside test of routing, by a model.
- **How it showed.** Adding a member on a lane that is cut off from the roads made a route take 124 s in place of 43 s.
- **Cause.** If any member lay on the scrap of the finish, the finish stayed there for all of them.
- **Fix.** It stays for the members that roads join to it, and moves to the network for the others. The faster route wins. The second search leaves out the members on the scrap, since a one-way scrap may lead to the network too.
- **Cost.** A second search, only for a finish on a scrap that holds some of the members.
- **Test.** `RandomPositionsTest.aRouteFromAnOriginIsTheFastestOfItsMembersOwn`. It replaces two checks that pinned one finish for all members.

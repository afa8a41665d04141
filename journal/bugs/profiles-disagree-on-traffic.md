# Profiles disagreed on traffic

**Found by** an outside tester, four times in an hour, each time in the mend of the last. A fifth form was found by reading.

**How it showed.**

| Trigger | Result |
|---|---|
| `closed` and `open` for one edge at two services at once | 38 of 200 edges ended differently for the car and the truck, for good. |
| A profile loaded under speeds with `observed_at` | 60 to 130 of 20,000 edges kept an older speed. |
| A service paused for 1 to 3 s | A sweep put an older weight over a confirmed one, in 4 of 4 runs. |
| A van loaded after a trucks' road was closed | It drove over that road. |
| A release that opened a closed trucks' road to cars | The sweep lifted the truck's closure. |

After the four mends, profiles could still differ for seconds anywhere, and for good on roads that cars lack and after a release of the car's map.

**Cause.** A service wrote each request to every profile's space, and each space chose its own order. So there was no one state that the others could be held to.

**Fix.** The car's space alone takes the feed, for all roads, and the others are copies of its runs. [The journal](../profiles.md#one-home-for-the-feed) has the design and its costs. The sweep, its marks and its tokens are deleted.

**Cost.** On a crowded machine, an acknowledgement fell from 19 to 42 ms to 8 to 23 ms. A fresh truck lookup under traffic rose from 25 to 44 ms to 35 to 80 ms. Replies no longer have `profile_runs`.

**Test.** `RivalCopiersTest` delivers copies late and twice. `SharedFeedTest` holds every profile to a model with no wait for agreement, and `tools/profiles-storm.py` does so on real processes under faults. `ProfilesTest.aRoadThatTheCarGainsOrLosesKeepsItsClosure` asks what the old design could not give.

# A lagging service refused an incident on a new road for good

- **Found by** an outside test of Meridian's feeds, by a model.
- **How it showed.** A service was paused through a release. It then answered an incident on a road of the new map with 400, which no feed retries.
- **Cause.** A rejected row gets a run, which says whether its map was still served. A request that was refused whole got none.
- **Fix.** Before `Writer` passes on a refusal, it catches up with the last finished run, and judges the request again if the map is another. It does not wait for a fresh run, which would hang whenever runs stall.
- **Cost.** A bad request takes a round trip to the cluster, and gets 503 while the cluster cannot be reached.
- **Test.** `ReleaseTest.aRequestThatAReplacedMapRefusesIsJudgedByTheServedOne`.

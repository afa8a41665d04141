# Closing idle connections broke lookups

**Found** in ten-minute runs of the main job with no fault: 186 of 120 million lookups lost their connections on 0.6.0, and 175 on 0.5.0. The verdict was PASS, since it looked only at the 99th percentile.

**Cause.** A server closed a connection that had been idle for 600 s. A pool takes its spare connections when replies are slow, and it opened them together, so they are closed together. A request that crosses the close is lost.

**How I know.** On four shared cores and 500,000 edges:

| 0.6.0 | Lookups a second | Seconds | Broken |
|---|--:|--:|--:|
| Unchanged | 15,000 | 620 | 0 |
| Unchanged | 40,000 | 120 | 0 |
| With the 600 s cut to 5 s | 40,000 | 120 | 155 |

My first try, the first row, proved nothing: at a light load the pool hardly needs its spares. The third shows that this close breaks lookups in the way that was seen. The run at 200,000 a second has not been repeated, so a second cause is not ruled out.

**Fix.** No timer closes an idle connection. The port already sheds the idle ones when it is full, and TCP's keep-alive finds dead peers. Announcing the time in a `Keep-Alive` header would have helped only the clients that read it.
`meridian bench` now fails a run without faults in which any request failed.

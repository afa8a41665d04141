# Above 80 nodes, a bridged cut stopped an idle space for 100 s

- **Found by** a fourth outside test of the core, by a model.
- **How it showed.** 82 nodes were cut in two halves, and one reached both. Every partition had a leader, yet counts got 503 for 47 to 110 s, and again later.
- **Cause.** Each node searched by itself, for each peer, one candidate a tick, and began afresh when a way lapsed. The 18 s before it dialled strangers were counted in ticks, which made 45 s on small heaps.
  Dials to the far side held both places for opening links, for 3 s each, so the links that would have worked waited behind them.
- **Fix.** A node remembers the last bridge that it used, tells its neighbours while it uses one, and tries those two at once for any peer. The 18 s are time. Beside a known cut, a dial keeps its place for one loose beat only.
- **Considered.** Flooding the news, and lifting the limit on dials everywhere. An overloaded cluster has false alarms, and both would feed them.
- **Cost.** One more kind of message. For ten minutes after a detour, its bridge dials the dead nodes that others seek. Not tried above 82 nodes.
- **Test.** `PartialCutTest.aLargeClusterFindsItsOneBridge`, whose simulated seconds are below. A cut is still noticed link by link, in 2.5 s each on small heaps.

| Heap | First count, before | After | After a rest of 30 s, before | After |
|---|--:|--:|--:|--:|
| 100 MB | none within the simulator's patience | 14 and 16 | | 13 and 8 |
| 1,000 MB | 50 and 36 | 5 and 2 | 15 and 18 | 5 and 4 |

**The control.** With 76 nodes it gave three 503s in its first run after the fix, soon after a load average of 100, and passed in a second on a calmer machine. The first was not traced.
The fix allows more dials beside a known cut in small clusters too, so it may be the cause.

**Expected to fail.** `PartialCutTest.knownIssueAbove80NodesACutStallsARun` shows what is left. Among 82 nodes, one cut link stalled a run for 12 s on heaps of 100 MB, and a bridge without links for 24 s on 1,000 MB. A leader's disk that was 1,000 times slower, or a link that lost large frames, stalled none.

# The last check of 0.6.0

**It saw no lost or doubled tuple and no wrong answer, but it was not whole, and the outside check stalled.** Its parts ran side by side with the tests on one machine of 32 cores, at a load of 100 to 200.

It began on 38482978. One change to the product followed, 5dfac042, after a model had stalled [the fix for order in a burst](bugs/burst-reorders-a-key.md). The table says which commit each part met.

| Part | Commit | Result |
|---|---|---|
| The outside check, from 0.5.0, at its whole load | 38482978 | Cut short. 72 of 86 verdicts kept, five broken, nine untested |
| A short outside check, with four faults | 5dfac042 | 68 of 84 kept, five broken, eleven untested |
| The scripts for 0.5.0's bugs | 38482978 | 150 of 168 hold, 11 fail and 7 cannot tell |
| The scripts for earlier bugs | 38482978 | 116 of 203 ran: 113 hold and 3 cannot tell |
| The scripts and maps for 0.2.0's faults | 5dfac042 | 25 of 25 and 37 of 37 hold. The example programs of that set were not run. |
| The simulator, from seed 1300000000 | 38482978 | Over 20,000 of the 100,000 seeds ran, and one failed |
| Stored data of all five releases | 5dfac042 | 180 of 180 cases pass |
| The main job beside 0.5.0 | 38482978 | [Every checked answer was exact](cost-of-the-fixes.md) |
| `./meridian demo` in a fresh clone | 5dfac042 | 934 answers checked, none wrong |

## The outside check

`audit/run --power --release DIR`, with the seed 86748, recorded 945,444 calls. The upgrade ran whole. Time ran out after 13 other faults, and 27 were not dealt; the rebuild followed. The cluster recovered from each.

| Broken | What was seen |
|---|---|
| `progress` | Nine workloads gave up after 240 s: scans, queries, awaits, a take, and both that release maps. So no release was completed, and four verdicts about releases went untested. |
| `rush-rate` | 37 of 43 seconds between faults were short. |
| `minority`, `detour`, `five-replicas` | In one window each, of 6 to 9 s, no transfer, route or scan succeeded. |

A second run, with `--faults kill_one,cut_pairs,lose_two_of_five,failed_start --minutes 3` and the seed 852883, was meant to tell a starved machine from a fault. It did not, since the load still averaged about 80.
It broke `progress`, `rush-rate`, `five-replicas` and `partial-cut`. One space in runs gave no scan for 240 s, and four loads of a map did not end within 120 s.

It also broke `release-exact`, and that was traced. The map did switch, but its loader was killed for lateness, so the check never recorded the release and went on judging by the old map.
Held against both maps, the answers of all 381 runs are exact: for the old map up to run 307, and for the new one from 308 on.

**The stalls are open and untraced.** [The rehearsal](rehearsing-the-last-check.md) kept `progress` on as busy a machine, but with a third of the clients' load, and on an earlier commit. So they may be saturation, or a fault that came since.
The next step is this check on an idle machine, in turn with 0.5.0.

## The scripts

The eleven that fail are all known issues. So is `known-K81-backup-fails-in-roll`, which held here and failed in a rehearsal.

| Could not tell | Why |
|---|---|
| `kafka-successor-goes-back`, `kafka-replay-reopens-road` | They kill the reader at its first POST, which now [saves its witness](bugs/unclean-election-skips-records.md). Copies that pass over that request hold. Nobody else has checked those copies. |
| `old-map-reach-gets-500`, `origins-kill-service` | They ran out of time. Each held when run again on a quieter machine. |
| `known-K28`, `known-K30` | They use commands of 0.4.0, which this release refuses. |
| `finalize-trusts-node-at-old-address` | Its cluster did not become healthy. It has a node of 0.4.0, which is the likely reason. |
| `known-K19` | The reader stopped, because its topic had been made anew. |
| `autoscale-removes-live-machine` | All its nodes are on one host. |
| `old-closure-stays` | It never finalizes. |

On ce2469ba, 197 of all 203 earlier scripts had held. `known-H3` failed, as a known issue, and the others could not tell.

## The simulator

Seed 1300004708 is [a known stall at level 4](bugs/move-blocks-narrow-link-at-level-4.md). A rehearsal ran 30,000 seeds from 1200000000, and its one failure, 1200014138, was a bug that 0734d711 mended.

## Stored data

Each release made folders, which were stopped cleanly or killed under load, and backups under load. They held spaces with and without runs, and two of Meridian's. Each was compared before `cluster finalize`, after it, and after a further kill. None had TLS or tokens.
The fixtures of level 6 were written before watches began to store `HeldEvents.Mark`, so they have none.

## The tests

Two runs of `./test` shared the machine with this work, and each failed one test. At a load of about 180, `ReleasedSpaceTest.itMovesToTiers…` ran out of its 120 s. At about 200, a starting node answered its first `/health` with 503, in `NodeCommandTest`. Neither test was changed.

# A dead relay held up one stage after another

- **Found by** `LostMachineTest`, when a draft dealt its seeds anew. A model traced it by running the [scripted tests on other seeds](../scripted-tests-on-other-seeds.md).
- **How it showed.** When 3 of 100 nodes lose power, a run may take 600 ms longer than without a fault. With the test's own speeds, 10 of 36 other histories broke that. The worst took 806 ms longer.
- **Cause.** The bound was set when idle links beat every 200 ms. [To save packets](../a-thousand-nodes-under-churn.md), that became 600 ms, and the test's three histories happened to pass.
  A failover is over after about 320 ms, but an idle link trusted the dead for up to 750. Each stage in between could send mail through a dead relay, and lose 150 to 200 ms.
- **Fix.** Idle links beat every 400 ms.

  | Idle beat, ms | Losses | A run took longer by, ms |
  |---|--:|---|
  | 201 | 24 | 206 to 505 |
  | **400** | 24 | 284 to 507 |
  | 600 | 67 | 268 to 806 |

- **What remained.** Of three more histories on a later commit, one still took 682 ms longer. [A dial to a dead node](dial-to-dead-node-stalls-stage.md) does that.
- **Cost.** In a cluster of over 80 nodes, about a tenth more beats: 111 a second for each node in place of 101. That is interpolated from the earlier measurements.
  During a roll from 0.5.0, a frame between the two releases does not bring the doubt forward.
- **Test.** `LostMachineTest`, unchanged, which shows it only in some histories. `IdleBeatsTest` counts the beats, and now expects 30 in place of 20.

# Proving that a folder is the latest

## The problem

[The restart rule](the-restart-rule.md) trusts no disk after a reboot. So one dead machine and one rebooted partner, or one restarted container, stopped the main job until the dead one returned: 52 s for a death of 50.
After a power cut that cost one machine, the only way back was `--accept-data-loss`, with two whole copies at hand.

## What no proof can give

Take voters N, A and C, and let N stop. Suppose that N may go on with C alone if it still has its witness, and with A alone if it has lost it. Then N and C can commit, N can be restored from a copy of its stopped folder, and C can die.
To A and that copy, this looks just like a reboot beside a death. They would go on without the commits.

So any two sets of peers that can restart N must share a node. A token at A cannot be added to the witness. It must replace it, and then a plain restart depends on A.

| Design | A reboot beside a dead partner | A plain restart during which a partner dies |
|---|---|---|
| The witness alone (0.4.0) | Waits | Serves |
| A token beside the witness | Unsafe, as above | Serves |
| A token at every stop, with any partner | Serves | Waits if that was the keeper |
| A token with every partner, all needed | Serves only if it was dead before the stop | Serves |
| Trust any folder that says it stopped cleanly | Unsafe: a backup is usually of a stopped folder | Serves |
| **A token for the replicas that gain by it** | Serves if it was dead before, or the keeper is outside the group | Serves |

[The manual](../docs/internals/replication.md#after-a-clean-stop) has the three cases in which a replica gains. In a cluster of nine, each node has a keeper outside all its groups.

At first an orderly shutdown was worse than a kill. Stop three nodes one after another, and start only the first two: the second had left its token with the third, and waited for it.

| Cure | Why not |
|---|---|
| Fall back on the witness if the keeper refuses connections | A firewall can refuse for a keeper that runs. |
| Let the token expire, and the witness count again after that | A reboot needs minutes, and a restart must not wait for them. |
| Leave a token only if the witness is sure to be lost | Whoever stops the service and then reboots, beside a dead partner, would be stuck again. |
| **Bet on the witness if the absent voter was stopped too** | Chosen. A stopping node tells its partners, which save that until it dials them again. Stale news changes only the bet. |

One case stays worse than in 0.4.0, and by the proof above it must: a node dies, a second is stopped, its keeper is lost too, and then the first returns. `cluster remove --no-disk-restored` ends that wait.

## Why it is safe

The right to be sure under a boot id is in one place at a time: first the witness, then the keeper, then the one process that redeems it.

- The replicas are durably unsure before the token is written, so no copy holds a token while the original can start sure.
- The keeper draws the token. If the stopping node did, a late copy of its request could renew a spent one.
- The keeper's tokens are in its log under its own boot id, so an old copy of the keeper has none.
- A redemption replaces the token with a number that only the redeeming process knows. So a lost reply can be asked for again.
- A node that went on unsure leaves its token unspent, and an old copy can redeem it. That copy is sure under a boot id that the log no longer names, which is [the case of an earlier folder](one-seat-many-folders.md).

## The operator's word

`cluster remove --no-disk-restored` changes no protocol. The survivors go on as after any removal, by a quorum of all of them, and the command only finds no risk in that. So no era begins.
We did not let the word make replicas sure again, since that would use their old boot ids while a token for them might be unspent.

An operator cannot know of damage, and a second restart finds a damaged folder in good order. So `Lineage` remembers across restarts which unsure replicas were sure, and have lost nothing but a witness.

## What the checks catch

Storms seldom keep one voter behind for long. `StoppedFoldersTest` does, while one node keeps stopping and going back to copies. Each guard was removed in turn.

| Planted bug | Its stories that break, of 100 | Scripted cases that fail |
|---|--:|--:|
| A token can be redeemed twice | 12 | 4 |
| The keeper takes any token | 15 | 4 |
| The replicas stay sure beside the token | 9 | 5 |
| An old copy of the keeper redeems | 0 | 1 |
| The keeper answers before its sync | 0 | 1 |
| Damage is ignored | 0 | 2 |
| A token covers later boot ids | 0 | 1 |

The first three counts may each include one false alarm: the test at first demanded a write that was acknowledged during its last read. The new storms found [an older hole in the witness](bugs/witness-covers-successor.md).

## Left

- A crash leaves no token. A crash beside a dead partner still waits for that partner or an operator, unless the space has [five replicas](five-replicas-by-default.md).
- A keeper that reboots forgets its tokens, even after a clean stop of its own. So a cluster that is shut down whole needs every voter, or the operator's word.
- Damage to the last writes before a power cut could pass for a torn tail, which the operator's word then covered unknowingly. That was [mended later](bugs/damage-passes-for-torn-tail.md).
- The guess that systemd is shutting down has not been tried under a real systemd.

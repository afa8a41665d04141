# A verdict on a folder that outlasts the start

## The problem

A start reads its folder and decides how far to trust it. Seven bugs came from how that verdict was kept.
The start erased the evidence of a loss before it had saved the conclusion, held parts of the conclusion only in memory, and took missing evidence for good news.

Two rules now hold. A start that is cut short at any step changes no later verdict. More damage never earns more trust.

## Where each fact is kept

The next release must be able to go back to 0.5.0, and a fix that waits for `cluster finalize` protects nobody until then. So each fact had to fit into bytes that 0.5.0 already writes.

| Fact | Kept in | What 0.5.0 makes of it |
|---|---|---|
| The log has lost its end. | `synced`, which the start first sets past the end of the log. | The same. |
| How far the node has acknowledged. | `synced`, now synced before each acknowledgement. | The same. |
| Replicas may be gone without a trace. | The amnesia bits in the boot id of the folder's oldest note. | It carries them along. |
| What an unsure replica descends from. | The existing note, now inside the frame that gives out the new boot ids. | The same. |
| A replica is new, and so has lost nothing. | That note, with 0 as the boot id under which it was sure. | The replica is intact, and no token covers it. |
| The boot ids under which a folder asked to join. | The note of its stay in the cluster, with node 0. | It does not read that before it has joined. |

## Options

| Option | Verdict |
|---|---|
| Wait for the first sync before listening. | A node on a full disk could not start, and a kill would still fit in between. |
| Erase nothing until the first sync. | That was the first plan. But four things erase evidence: deleting `synced`, blanking the witness, cutting the damaged tail off, and deleting a segment with a bad start. A failed sync blanks the witness too. |
| **Write the loss into `synced` first.** | Chosen. After that one step, nothing else is evidence. The loss even outlasts a reboot, which the witness does not. |
| Take whole frames after a bad one for a sign of damage. | A power cut can leave those too, and the last write has none after it. |
| Tell a tear by a sector that is still zero. | Segments are recycled, so old sectors are not zero. It also misses a log that was cut short. |
| **Sync the mark before acknowledging.** | Chosen. It doubles the syncs, as it always did on a lone node. No case is left in which a start must guess. |

## Wrong guesses

- **"The start can always write the mark."** With the file missing and the disk full it cannot. The log then got the first free room, and the next start took the missing mark for a lost end.
  `VerdictTest` found that at step 42 of a start. The log now writes the mark that is owed before its first segment.
- **"A missing mark is always damage."** Releases before 0.3.0 kept none. Their logs have only one note, by which a start knows them.
- **"The simulated disk is what a disk may do."** It tore the mark's 40 bytes at any byte, which now counts as damage. It now leaves a file of one sector either old or new, and tears all other writes as before.
  On a disk that does tear a sector, the node errs on the safe side.

## Cost

Each commit waits for two syncs in a row instead of one. A sync took 0.9 ms on the machine where this was written.
After a reboot, a node whose `synced` is damaged counts as having lost data even if its log is whole, since nothing can show that.

## Test

`VerdictTest` damages every pair of a folder's files in three ways each, with and without a witness. It also ends a start at each disk operation: by a kill, a power cut, a failed sync, and a kill on a full disk.
Six of its eight cases failed on the old code.

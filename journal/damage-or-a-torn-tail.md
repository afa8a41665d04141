# A file says how far the log was synced

## The problem

After a reboot there is no witness. A lone node with one changed byte early in its newest segment took that for a write torn by
a power cut, served 9 of 200 rows and logged nothing.

## Options

| Option | Verdict |
|---|---|
| Call it damage if a good frame follows | Wrong both ways. A disk may keep any part of an unsynced batch, so an ordinary power cut would stop the node; and damage to the last frame, or a shortened file, shows nothing. |
| Begin each batch with the position synced so far | The last batch is never covered, and a cut takes the evidence with it. |
| Sync a second file before each acknowledgement | Exact, but doubles the syncs of a commit. Kept for a lone node. |
| Write that file after each sync, and sync it lazily | Kept for the others. It is never ahead, so it raises no false alarm. It costs one 40-byte write to the page cache for each sync; we did not measure that alone. |

A node with peers leaves the sync to the kernel, since they repair it either way. A lone node first synced the file once a second, which hid
damage to the last second's writes if the power failed too. That is just when cheap flash damages them. One sync cannot do: whatever it
covers, a disk may keep in part, so a damaged last write looks like one that was never acknowledged. We chose the second sync, and did not measure it.

A folder of 0.2.0 has no such file. There the first option applies, because a needless refusal loses nothing. The file is made
durable at its first write, so that a new folder is never judged that way.

A second fault hid behind this one. Whether a node was alone was read from its saved map, which took up to 30 s to record
another node's departure. It is now read from the placements, which a node saves before it acts on them.

`TornTailTest` flips every synced byte of a segment in turn, and cuts the power in mid-write under 300 seeds.

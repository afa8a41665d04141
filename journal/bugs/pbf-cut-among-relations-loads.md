# A PBF file that is cut among its relations can load without a warning

**Open, and no loader can mend it.** **Found by** reading [the fix for other cuts](pbf-cut-between-blocks-loads.md), by a model. `tools/known-issues/pbf-cut-among-relations-loads.py` shows it.

**Cause.** A PBF file is a sequence of blocks, with no count and no mark for its end. Writers may end a block where they like.

**Why it stays.** The cut file is, byte for byte, the whole file of a map with fewer restrictions. A loader that warns of the one warns of the other. The present warning covers a last block that is as full as any before it.
To cover the rest, it would have to warn of every file. Only a checksum from the file's source tells them apart.

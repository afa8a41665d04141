# A PBF file that is cut among its relations can load

A PBF file is a sequence of blocks, with no count and no mark for its end, and a writer may end a block where it likes. Cut after any block of relations, it is byte for byte the whole file of a map with fewer turn restrictions. A loader that refuses the one refuses the other.

I looked for evidence inside the file.

| Sign | Verdict |
|---|---|
| The last block has as many elements as the fullest before it, or there are no relations | It warns, as before. |
| The last block is near 16 MiB, where writers also end one | It now warns too. |
| A relation names a later relation that is missing | Every extract has those. |
| The header | It has a box and a date, and no count. |
| The newest relation is much older than the newest way | So it is in many small towns, and some files have no dates. |

So only the source can tell. Publishers offer `NAME.md5`, and the loader checks one that lies beside the file. A mismatch stops the load, and a match silences the warnings.

`tools/bounds/cut-pbf-fails-its-checksum.py` shows that, and with `CONTROL=1` the bound. `MapFilesTest` has the forms of the checksum's file.

# A map in columns

## The problem

The loader worked [in regions](loading-in-regions.md), but the OpenStreetMap reader gave it a map that lay whole in the heap. Reading 20 million edges took 5.7 GB
of the process's own memory with a heap of 6 GB, so no continent could load. The target was 200 million edges in a heap of 4 GB, with nothing left out.

## Options

| Option | Verdict |
|---|---|
| Work out turns and zones region by region | Not built. Scraps and networks are strongly connected parts of the whole map, and a car's memory of a ban runs on to the next junction, however far. Each would need a second, stitching algorithm. |
| Move the arrays to mapped files, and keep them in the order of ids | Not built as such. It keeps every row's bytes. But a real id says when a node was drawn, so each search would jump about in all the files, and only the heap would be bounded. The generated map, whose ids follow its tiles, would have hidden that. |
| Join ways and nodes by external sorts | Not built. It needs no random access, but three more sorts of all references. The loader's pages of ids jump about in 8 to 12 bytes a node anyway. |
| **Mapped files, with the nodes renumbered by position as early as possible** | Kept. The algorithms stay as they were. |

## Design

Two passes over the file put ways, restrictions and nodes into columns, which are mapped files without names. The nodes then get the loader's own numbering, block by block. The few steps
before that go by ids, and jump about in 12 bytes a node or so. Ways and restrictions are then dealt into 256 districts, and every later step moves across the map. The heap keeps a few bits for each node.

A car that starts at a node may take all its segments, so only the other states store their nodes and segments. The finished map stores only the nodes that have copies or lead to some. A region's split graph is made from those when it is built.
The tools that search a whole map use the same reader, and copy its result into the heap.

A column used to be a sparse file, checked against the free space when it was made. Several could each pass that check and then fill the disk together, which is a bus error. Now the zeros are written first. Real full, read-only and
vanishing folders each gave one line that names the folder, and left nothing. A DIMACS file of 10 million edges took 3.4, 3.3 and 4.2 s to read, where it had taken 3.3, 3.3 and 5.8.

## The same map

The old and the new reader were compared on Andorra, Monaco, Utrecht and a generated map of 2 million edges.

| Compared | Result on all four |
|---|---|
| Every row of the index, with the reader's nodes left in the order of ids | the same bytes |
| As shipped: nodes, segments, weights, and the rows for ids, ways, streets and the catalog | the same bytes |
| As shipped: the split graph, by a hash of twelve rounds of each vertex's surroundings | the same |
| 1,000 random requests by position, with geometry, steps and annotations, from two real services | the same replies |

The other rows differ, because a node's later copies come in the order in which they are found, and a small network is named by one of its states. Where two open networks tie for the largest, the other may now be the main one.
The examples in the lines of what was left out may be other ones. A map of 4 million edges that two loaders shared gave 175 checked answers, and none was wrong.

## Figures

All ran on 8 cores of a virtual machine that other work also kept busy, so wall times vary by a third or more. A row is one run unless it says otherwise.

To stand for a small machine, a script watched the process. Whenever more than a cap of file pages was mapped in, it stopped the process, and wrote out and dropped **all** pages of its columns.
That is harsher than the kernel's own choice of pages, but does not count those that were read ahead and never used. No run had a true limit on memory.

| `meridian load` into one node | Heap | Cap | Read, s | All, s | Resident, GB: own, files, together | Temporary files, GB: peak, at the end |
|---|--:|--:|--:|--:|---|---|
| 20 million edges | 400 MB | none | 41 | 128 | 0.8, 1.2, 1.9 | 1.4, 1.1 |
| the same, with `--replace` | 400 MB | none | 38 | 123 | 0.8, 1.3, 2.0 | 1.4, 1.3 |
| 199,251,599 edges, 81,850,001 nodes | 4 GB | 4.2 GB | 500 | 887 | 4.4, 4.3, 8.6 | 14.1, 10.8 |

The large run lost its pages 31 times, wrote 53 GB and read 151 GB, on a disk that reads 8 MB ahead. Collections left at most 90 MB while it read, and 2.5 GB while it built. The node held 8.9 GB of tuples, and up to 15 GB of disk.
A service then gave directions for routes of up to 1,980 km. Those were not checked, since the checker holds a whole map.

| Only reading 20 million edges | Heap | Cap | Wall, s | Processor, s |
|---|--:|--:|--:|--:|
| The old reader, twice | 6 GB | | 96, 75 | 87, 95 |
| The first version, under a profiler | 128 MB | none | 87 | 100 |
| With remembered profiles, and ways not packed | 400 MB | none | 57 | 71 |
| Ids of nodes, ways and relations scattered at random | 200 MB | none | 75 | 107 |
| The same | 200 MB | 350 MB | stopped at 170 | |
| The same, with restrictions by district | 200 MB | 350 MB | 84 | 118 |

## Wrong guesses

- **Restrictions seemed too few to matter,** at one for about 300 edges. But each touches a dozen columns. With scattered ids and the cap, they took 95 s in place of 1, and the run read 88 GB. By district they take 3 s.
- **The depth-first searches were expected to thrash,** and to need a contraction by regions. In the order of positions they do not: turns, scraps and zones together took 22 s with the cap, and 11 without.
- **A search for an id was first bounded by its distance from the last one.** With scattered ids the step that holds those searches took 33 s. A search that is not near now starts from the whole range, whose first steps are cached. The step then took about 25 s under the cap, which is within the noise.
- **Small maps became slower,** by up to 0.7 s of reading. A memory segment is slow until the compiler has been through its layers. Columns under 4 MB now go through a plain buffer, which cost 20 million edges nothing that shows (74 s of processor for 71).

| In a fresh process | Monaco | Andorra | Utrecht |
|---|---|---|---|
| Reading, median of five, wall and processor s: old | 1.7, 5.2 | 2.4, 5.1 | 4.2, 11.9 |
| with segments | 1.8, 7.5 | 2.6, 6.1 | 4.3, 16.2 |
| with buffers | 1.7, 6.2 | 2.6, 5.5 | 3.6, 14.1 |
| `meridian load`, taken in turn, s: old | 9.8, 7.8, 6.8, 10.6, 9.5 | 8.7, 7.9, 7.0, 6.8, 9.2 | 13.0, 9.5, 9.1, 9.2, 8.4 |
| new | 8.1, 7.2, 12.3, 10.5, 8.5 | 8.3, 8.2, 6.3, 5.8, 7.8 | 10.6, 8.2, 8.6, 8.1, 6.9 |

Those loads take 1 to 7% more processor time. The wall time is won back in the file: a PBF block was unpacked twice in each pass, and is now unpacked once, on another core.

## What stays open

- Most of the reading is on one core, and each loader of a shared load does all of it.
- A file with positions on its ways, or with nodes out of order, jumps about in 16 to 24 bytes a node in its second pass.
- No real map larger than Utrecht was at hand. Real ones have about a third more nodes for each edge than the generated one.

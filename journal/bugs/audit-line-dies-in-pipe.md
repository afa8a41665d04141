# An audit line could die in a pipe

A node synced its audit lines, but nobody can sync a pipe or systemd's journal, which the shipped unit uses. A confirmed change could so leave no record after a power cut.

Refusing to start without `--log` would have broken every such installation. A node now always keeps a copy in its data folder. The copy has its own thread, or a full pipe would hold it up. It is made at the first line, so a start that is refused changes nothing in the folder.
`NodeLogTest.auditLinesReachTheirCopy…` tests it.

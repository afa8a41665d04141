# The autoscaler emptied one host of three

**Found by** a test of the operator's tools, by a model.

**How it showed.** Six nodes, started host by host, were shrunk to four. Both nodes of the third host left, and the death of one more host stopped writes.

**Cause.** It kept zones even, and within a zone took the highest ids.

**Fix.** Within the largest zone, it takes a node of the host with the most.

**Cost.** With several nodes on each machine, whole machines are released later.

**Test.** `AutoscalerTest.shrinkingKeepsTheHostsEven`, which failed before the fix.

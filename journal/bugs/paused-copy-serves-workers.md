# A paused copy served workers

**Found by** a model that checked the manual against the product.

**How it showed.** A space was restored `--paused` to be looked at, and a worker at once leased a job that had long been done.

**Cause.** A pause covered rules only.

**Fix.** While a restore's pause holds all rules, leases and connectors' drains are put off as unavailable, which workers repeat. Takes go on, since they are how an operator removes what was done before the resume. It needs level 8, where a space knows its restore's pause.

The test found two more faults. A space forgot the pause if its program had no rule. And a take that several partitions put off went from one to the other without end, past its timeout; it now stays with the last.

**Test.** `PausesOnlyDelayTest.aPausedCopyLeasesNothing...`.

**Cost.** None elsewhere.

# Five old stalls, traced for faults of logic

The records of 0.3.0 left these untraced. Each was read again in the code. None of the runs that first showed them was repeated, since they needed separate machines.

| Stall | Outcome |
|---|---|
| [A restarted service was slow](outside-check-of-0.3.md#the-last-runs), having started while a partition lacked its majority | **A fault of logic, [mended](bugs/cold-service-after-outage.md).** It fits the record, but is not proved to be that run's cause. The 8 s of late updates after a power loss of all were not traced; cold JVMs with a backlog would explain them. |
| [Detours](round-a-cut-link.md) | **In large clusters, faults of logic, [mended](bugs/large-bridged-cut.md).** For the one cut with calls of 2 to 3 s, none was found in the client's search. A way that needed more than its patience was dropped and begun again, which fits; the patience has been 4 s since. |
| [A release with a node killed](releasing-a-map.md#what-was-measured) refused 2,411 lookups | **Open.** The services' fetching of the new map was read, and has no fault of logic that would explain it. It competes with 50,000 lookups a second, and 429 is what a service past its capacity should say. That only speed remains is likely, but it was not profiled. |
| [A returning node](a-node-that-joins.md#a-node-that-returns) stopped acknowledgements for 2 s | **No new fault found; what remains is the time to load a state.** A node asks for a lead only once it has applied its log. A leader that must leave tries a returned node last, but takes it if no other keeps up, and counts it as returned for only 5 s. Making it wait was tried before, and made moves late. |
| [A partition's clock goes back](what-the-simulator-found.md#storms-that-lean) at a handover | **No fault.** While a timer, a lease or a tuple's age depends on the clock, it is logged each second. So those end up to a second late for each change of leader, and never early. It goes back by hours only when none does, and requests name the term with their reading. The checker repeats its wait, and excuses nothing. |

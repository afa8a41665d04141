# In an outage, waiting lists of origins got stale tables refused

- **Found by** an outside check on real processes, by a model.
- **How it showed.** With the cluster down and a monitor asking for `/v1/origins`, a small service's tables with `stale=ok` waited or got 429.
- **Cause.** Each listing reserved 40 MiB, and then waited for the cluster. Long requests to OSRM's API also reserved their room before they waited for their run.
- **Fix.** Neither holds room while it waits for the cluster. Callers share one listing at a time, and reserve only its reply. OSRM's requests wait for their run first.
- **Cost.** A listing may wait for the one before it, which in an outage doubles the time to its 503. The one that is being read is not in the service's account.
- **Test.** `SmallServiceTest.requestsThatWaitForTheClusterLeaveStaleTablesTheirRoom`, for listings only.

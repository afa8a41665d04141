# A keyed write applied again after a restore

- **Found by** a reading of the project's own records, by a model, which then showed it on real processes.
- **How it showed.** A transfer was written under a key, and the space was backed up, dropped and restored. Its repeat, seconds later, paid again. Connectors likewise had to guess where to go on.
- **Cause.** A backup held only tuples.
- **Fix.** From level 6 on it also holds `Memo`s: keys' uses, replies, takes' steps, sources' progress and drains' open batches. It has each only if its tuples show the effect.
  - In runs, a reply or an append that waits for a later run is left out, so a partition keeps a source's progress from before each coming run.
  - In a free-running space, the answer to a key's use or a step now waits for a cut. Otherwise a backup could have a take without the step that leads to its reply.
  - With another count of partitions, `MovedKeys` brings all of a session to its home. A repeat looks up each piece there, and writes a missing one as it would after a deploy.
  - An open batch is restored as a list, not as leases, since its holder may never come.
- **Considered.** Saving the writes that wait for a run would have spared the filter, but each replica freezes its inbox at another moment. A connector takes its group over only with `--restored`, since the original of a copy may still be using it.
- **Cost.** Backup format 5, which a cluster below level 6 refuses. A backup grows by the keys of the last 16 minutes.
- **Test.** `RepeatsAfterRestoreTest` takes backups amid writes, takes and appends, and restores them into several counts of partitions. `tools/kafka/run.py --mishaps resumed_restore` uses a real broker.
- **Expected to fail.** A backup lacks earlier programs, so a batch that was saved in part before a deploy cannot be finished. `RepeatsAfterRestoreTest.knownIssueASourceCannotFinishABatchFromBeforeADeploy` shows that in the `Appender`, through which `kafka in` writes.

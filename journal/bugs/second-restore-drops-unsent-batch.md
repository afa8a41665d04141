# After a second restore, `kafka out` dropped tuples that it had never sent

- **Found by** reading, in an outside test of 0.6.0 by a model. It was real.
- **How it showed.** A space was backed up with batch 1 open and unsent. Its copy was backed up before its connector started, and then sent another tuple as batch 1. The copy's copy took the first batch for sent, and removed it.
- **Cause.** An open batch was judged by the highest number of any ancestor. Only the space that began it can say.
- **Fix.** Each takeover has a generation, kept both in `GROUP.progress` and, as a source's progress, in the space (`Takeover`). The space gets it after its inherited batches are settled and before any begins, so a backup names the author of its open batches. No format changes.
- **Considered.** Leaving such batches out of the second backup sends them twice. Leasing the same tuples again under the same number was my first plan, and fails if another worker has taken one, which is just what the test does.
- **Test.** `tools/kafka/run.py --mishaps restored_twice`, which fails on 0.6.0.

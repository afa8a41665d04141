# Retrying a parked task after a switch lost an acknowledged closure

- **Found by** a reading of the code, and then shown by an outside test of Meridian's feeds, by a model.
- **How it showed.** A cell's task failed just before a switch, and the loader died. A closure was parked behind the task. After `parked --retry all`, lookups came back with the road open.
- **Cause.** A replaced cell dropped every write. That is right only for one that came after the switch, which its service writes again.
- **Fix.** A replaced cell that has any work but new writes must have been retried, so it fails again, and the next loader lists its rows. See [the design](../a-release-carries-what-was-said.md).
- **Cost.** From the hand-over to the switch, each task of an old cell sends a copy of its writes to its gate. After such a failure, only a release brings lookups back.
- **Test.** `FailuresAtASwitchTest`, for retired cells and others, with all tasks retried or one at a time.
- **Open.** Only a cell's repair is guarded. Writes that are parked in front of it, as behind a malformed `Delivery` at a door, are still dropped by a retry after the switch. The same test shows that.
- **Until `cluster finalize`** a map keeps the rules of 0.5.0, and so the whole bug: `tools/known-issues/unfinalized-retry-loses-closure.py`.

# Cars snapped to a contraflow that had been closed

- **Found by** a check of the fixes for directions, by a model.
- **How it showed.** A car with a bearing lost its route, although its own carriageway was open.
- **Cause.** The fix for reversed streets let a bearing snap to an added direction, open or closed.
- **Fix.** Only an open one counts.
- **Cost.** None.
- **Test.** `SmallMapsTest.aCarInAContraflowSnapsToItsStreet`.

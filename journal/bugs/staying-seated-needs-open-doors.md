# Staying seated needed open doors

- **Found by** an outside tester of 0.7.0, a model.
- **How it showed.** A through bus was lost at a border stop where nobody may get on or off.
- **Cause.** Type 4 of `transfers.txt` was stored and searched as a timed transfer, so the rider alighted and boarded.
- **Fix.** [Seats](../staying-seated.md) join one run's end to the next one's beginning, whatever the doors.
- **Test.** `TransitTest.aRiderStaysSeatedWhereNobodyGetsOnOrOff`, and the towns with sequels in `RandomJourneysTest`.
- **Cost.** A feed that 0.7.0 loaded must be loaded again with `--replace`, since its types 1 and 4 are stored alike.

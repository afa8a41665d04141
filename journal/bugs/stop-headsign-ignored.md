# A ride had its trip's sign, where the vehicle shows another

- **Found by** an outside tester of 0.7.0, a model.
- **How it showed.** On a ring line's way back, the `headsign` was still that of the way out.
- **Cause.** `stop_headsign` was not read.
- **Fix.** A pattern has `Signs`, and a ride gets that of the call where it begins. A stored `Entry` cannot gain a field while 0.7.0 may read it, and a new type of tuple would have waited for `cluster finalize`. So the signs are stored after the pattern's doors, of which 0.7.0 reads one for each call, and `Timetable.of` takes them off again. A replaced trip has calls of its own, and keeps the trip's sign.
- **Test.** `TransitTest.aRideHasTheSignThatItsVehicleShowsWhereItBegins`.
- **Cost.** Trips with different signs no longer share a pattern. A feed must be loaded again to get its signs.

# A leg within a zone could be slower than it had to be

- **Found by** reading the fix for stops, by a model.
- **How it showed.** A stop lay on a destination-only via way, and the next one in the same zone. The leg took a long road inside the zone, although a short one led out and back.
- **Cause.** A stop begins a new trip for zones, but the car's copy still counts leaving as a crossing. The route of a car without a past was tried as well, but only the best such route, and here that took the banned turn.
- **Fix.** `Itinerary` then tries each way on from the next node, until the restriction is behind the car.
- **Cost.** More searches, only in that case.
- **Test.** `SmallMapsTest.aCarThatStopsInAZoneOnAViaWayMayLeaveTheZoneAndComeBack`.

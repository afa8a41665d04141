# After a stop, a car turned round where a restriction forbade it

- **Found by** a long run of `RandomStopsTest`.
- **How it showed.** A leg made a U-turn in mid-road, within a restriction that the car had entered before its stop.
- **Cause.** The route of a car without a past is taken if the real car may drive it too. That check allowed any U-turn in mid-road, since copies lack those whether or not a ban forbids them.
- **Fix.** The check follows only the copies' own edges. A car still may turn round at the stop itself.
- **Cost.** A car that remembered a restriction could not turn at a closure beyond its stop, until [that was mended for all cars](closure-strands-detouring-car.md).
- **Test.** `RandomStopsTest.aCarDoesNotTurnRoundOutOfARestrictionAfterAStop`.

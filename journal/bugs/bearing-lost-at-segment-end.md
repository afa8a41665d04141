# Directions left out the turn at a segment's end

- **Found by** an outside test of routing, by a model.
- **How it showed.** A car that faced a T from 2 m beyond its node got only `depart` and `arrive`. With `approaches=curb` at a dead end, it arrived on the wrong side.
- **Cause.** `Piece` dropped a first or last piece of no length, and the heading with it.
- **Fix.** It keeps that piece at a stop with a direction.
- **Cost.** Such a leg has one more step and segment, of no length.
- **Test.** Two rows of `OsrmTest.stepsSayWhatADriverMustDoAndAddUpToTheRoute`, and `RandomStopsTest.aRouteIsOneWalkThatTheTagsAllow`.

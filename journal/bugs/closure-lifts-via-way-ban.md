# A closure let a car get round a ban via ways

- **Found by** an outside test of Meridian, by a model. It came with the fix that [lets a car turn round at a closure](closure-strands-detouring-car.md), and was in no release.
- **How it showed.** A speed of 0 on the opposite direction of a via way cut a route from 628 s to 69 s. The car turned at the end of the via way, and again at the closure, and then made the banned turn.
- **Cause.** The second turn on the via ways was banned only at junctions and barriers, which had been the only places to turn.
- **Fix.** It is banned at every via node, so the loader reserves no turnaround there. The first turn needs no more: a closure that allows it in mid-road also blocks the banned movement.
- **Cost.** A few more copies of via nodes, where a restriction's via ways begin at no junction.
- **Test.** `SmallMapsTest.aClosureOnAViaWayLetsNoCarDriveToAndFroThroughItsBan`. The random towns' reference had the same fault, and now forbids that walk too.

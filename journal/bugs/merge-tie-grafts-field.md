# An arrival that won a tie got the loser's added field

**Found by** a model that read the fix of [merge-grafts-losers-field](merge-grafts-losers-field.md), and then shown on three nodes.

**How it showed.** The merge was `a.price() <= w.price() ? a : w`, and offers had gained `payTo`. Bob's offer waited. Ann's came at the
same price from an older writer, and was stored with Bob's account. Nothing was parked.

**Cause.** A merge counted as a plain replacement if it kept the arrival with the sides swapped too. In a tie, so does a comparison.

**Fix.** It must also keep the arrival when it is given `null` for the waiting tuple, which shows that it does not read that tuple. In
case it tests for `null`, it must keep the arrival against eight made-up tuples as well, either way round. Otherwise the arrival is parked.

**Cost.** An older writer's arrival is parked where a merge reads the waiting tuple and then always returns the arrival. A replacement
that inherits a field calls its merge 21 times. A merge that tests for `null` and compares in a way that no made-up tuple reaches
still passes for a replacement in a tie.

**Test.** `OldBytesTest.norDoesAnArrivalThatWinsATie`.

**On the way.** Parking every such arrival would stop `(_, a) -> a`, which 0.3.0 promised to keep the field. The other order was left
as it is: if the waiting tuple lacks the field, it reads as the default, and a merge that keeps that erases nothing that was stored.

# Directions said nothing at a fork of two motorways

- **Found by** an outside test of routing, by a model.
- **How it showed.** The A1 bent 15° away from the A2, which went straight on. A driver on the A1 got only `depart` and `arrive`.
- **Cause.** A route that kept its road's name was taken as plain unless a rival was over 20° straighter.
- **Fix.** A rival of the same class counts if it is about as straight, and a lesser one if it is straighter. See [the design](../directions-that-can-be-followed.md).
- **Cost.** A few more steps.
- **Test.** `RandomJunctionsTest.atAJunctionTheStepsLeadToTheRoutesRoad`.

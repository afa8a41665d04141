# A crossing's kerb with a width cut the road

**Found by** an outside test of Meridian on real processes, by a model.

**How it showed.** Nothing was reachable past a node with `highway=crossing barrier=kerb kerb=lowered width=1.5`, or with
`barrier=no width=1`. No release had this.

**Cause.** The fix of [gate-width-ignored](gate-width-ignored.md) read `width` as an opening on every node with a `barrier` key.

**Fix.** Kerbs, crossings and `barrier=no` have no opening. The same test saw `maxweight=10,000 lbs` close a road, because the comma
was taken as a decimal one. Before three digits of pounds or kilograms it now sets off thousands.

**Cost.** None.

**Test.** `TagsTest.aNodeIsPassedAsItsTagsSay` and `aCommaInPoundsOrKilogramsSetsOffThousands`.

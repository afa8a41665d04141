# Two records of one name in a field were taken for each other

**Found** by an outside test of the core, by a model.

**It showed** with `Parties(User.Id buyer, Shop.Id shop, User.Id payer, long cents)`. A deploy that retyped `payer` passed, and 900 cents read as 5. Without any retyping, a write after a rollback erased an added field.

**Cause.** A layout spells a type out once and then gives its simple name, which was read as the last type of that name.

**Fix.** Where several have been spelt, the name has a number: `Id#1`. A stored text without numbers fits the same text with them, so no deployed program is stranded, and takes them from the program as that loads.

**Cost.** None. Older spaces needed [two](namesake-deploy-blocks-rollback.md) [more](old-enum-keeps-namesakes-confused.md) fixes.

**Test.** `AddedFieldsTest.aLayoutsTextTellsNamesakesApart` and `LayoutTest.aFieldCannotBecomeANamesakeOfItsType`. `aLayoutThatNumbersNoNamesakesStillFitsItsProgram` guards old layouts.

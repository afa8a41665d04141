# A rebuild after a loss deleted origins that had survived it

- **Found by** an outside test of the operator's tools, by a model.
- **How it showed.** After an accepted loss, `load --replace` with the same file reported members that the new map "lacks", and removed them.
- **Cause.** A member was kept only if it was found in a cell of the old map, and the loss had taken some cells.
- **Fix.** A member is kept if the new map has its id, unless the old map shows that it lay elsewhere.
- **Cost.** Where the old cell is lost, [little checks](rebuild-keeps-moved-member.md) that the vertex has stayed in its place.
- **Test.** `DamagedIndexTest.aMapThatHasLostACellIsBuiltAgainOnlyFromItsFile`.

# A node that had missed a deploy or a drop answered wrongly

- **Found by** an outside test of the clients, by a model.
- **It showed** at a node that was paused meanwhile. It left out an added field, ran [the old query](query-runs-old-program.md), and gave 404 for a space that had been made again.
- **Cause.** It trusted its own map. Pages were decoded with the old record, and a refusal was tried again only if the name had another program, not if it had another space.
- **Fix.** Pages name their revision. A refusal stands only once the name is confirmed, and is 503 if that cannot be done. [Calls and replies name a revision](../naming-the-revision.md) has the design and its cost.
- **Test.** `CallsAcrossUpgradesTest.theFirstPageAfterAnUpgradeHasTheAddedField`, `OpenSpacesTest.aNodeWhoseMapIsBehindFindsASpaceThatWasMadeAgain`.

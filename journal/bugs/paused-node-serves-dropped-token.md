# A node that was paused let a dropped space's token read its namesake

- **Found by** an outside test of the clients, by a model. [An earlier fix](restored-stranger-keeps-tokens.md) left it.
- **How it showed.** One node of three was paused while a space was dropped and another space's backup was restored under its name. As it woke, reads with the old token got the new space's rows.
- **Cause.** The HTTP server judged the token by the node's own map, and then found the space by its name in a newer one.
- **Fix.** `OpenSpaces` runs a request only if one map has both its token and its space. Otherwise the answer is 503.
- **Cost.** Each HTTP call to a node with a named token goes through the list of tokens once more.
- **Test.** `OpenSpacesTest.aNodeWhoseMapIsBehindKeepsADroppedSpacesTokenFromItsNamesake` fails without it. The first case then passed twice on real nodes.

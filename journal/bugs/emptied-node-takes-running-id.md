# An emptied node took the id of a running member

- **Found by** an outside test of the operator's tools, by a model.
- **How it showed.** Two nodes swapped addresses, and one had lost its disk. Both ran as node 2, and the peers preferred the empty one.
- **Cause.** An empty node took the id that the map listed for its address, without asking whether that member ran elsewhere.
- **Fix.** It first asks all seeds and members. If the member starts later, it calls at its own old address, and a stand-in that the map has yet to name stops.
- **Cost.** While a member's machine is dark, each try to join in another's place waits for a call's timeout.
- **Test.** `ReusedAddressesTest`, for all six orders of the starts.

# `can-stop` ignored a cut link

- **Found by** an outside test of the core, by a model.
- **How it showed.** It called it safe to stop a leader whose two followers could not reach each other.
- **Cause.** It counted the voters that the leader found current, whatever lay between them.
- **Fix.** Some remaining voter must have working links to a majority. `cluster roll` uses the same test.
- **Cost.** It refuses even where a detour would serve after a stall.
- **Test.** `RemediesTest.aNodeMayStopOnlyIfTheRestCanReachEachOther`.

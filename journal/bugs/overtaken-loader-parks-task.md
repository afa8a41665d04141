# An overtaken loader stopped all lookups of the map that replaced it

**Found by** an outside test of Meridian on real processes, by a model.

**How it showed.** A release without a file was paused while it saved cells, and a later one finished. The first woke and said that
it had changed nothing, but left a parked `repair cell` task. Every lookup got 503.

**Cause.** The later release deleted what the first had saved, so a cell lost its shape and got its weights afterwards. The first
then sent its cells the rows that unload added edges, before it looked whether it still built.

**Fix.** It looks first. If it still builds once its cells are in a finished run, they are whole, and any later deletion takes them
all in the last stage of one run. Work for a cell that is wholly gone is dropped. Carried traffic and origins already came after
such a look. Letting `Repair` ignore a cell without a shape would not do: a cell may also lack a clique, or its parent.

**Cost.** One more wait for a run in a release without a file.

**Test.** `RivalLoadersTest.anOvertakenReleaseSendsNoWorkToACellThatIsHalfDeleted`.

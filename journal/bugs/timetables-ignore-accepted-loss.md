# Timetables served on after an accepted loss

- **Found by** a new tester, a model, from a lead of an outside tester of 0.7.0.
- **How it showed.** The partition that numbers reports went back, and those that store them did not. A full dataset then left older reports in force, and two services gave different journeys for one run. Journeys also walked on a map that needed a rebuild.
- **Cause.** Only maps checked for a loss.
- **Fix.** Journeys and messages get 503 with `needs_rebuild` until a load has replaced all timetables. That load gives them new lineages, which makes every earlier report inert, whatever its number. A backup of the damaged space is refused too. Walks ask their map for a loss. The advice for maps now names the file, without which the command was refused.
- **Test.** `TimetableFaultsTest.afterALossOnlyAReloadServesAgainAndNoOldReportApplies`, and its random events.
- **Cost.** Surviving reports are dropped too. A space that accepted a loss under 0.7.0 needs one reload after the upgrade, even if it had one, since nothing says when its timetables were loaded.

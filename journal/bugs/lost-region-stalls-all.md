# One paused regional service made the others fall behind for good

- **Found by** the run at two billion edges, and shown and traced by an outside tester of 0.7.0, a model.
- **It showed** with four regional services behind limited links. While one was paused for 20 s, two others failed fresh lookups of their own regions. 30 s later three were up to 42 s behind.
- **Cause.** Fetches of the lost region's rows had no bound, and filled the links ahead of the pushes. Views waited for them, and a service that was late then counted as lost too.
- **Fix.** All foreign rows are [fetched in lines that give way to the pushes](../lost-region.md), and no view waits for one. `Cover` is gone.
- **Test.** `MirrorRecoveryTest.readsOfOthersRowsGetOnlyWhatFollowingLeavesOver`, and `noneOfThemIsRefusedWhileTheLinksCarryThemHoweverFarTheClusterIs` for the other side.
- **Cost.** A lost region's lookups get 429 sooner when the link is full. Off a map, traffic may then lack its warnings about edges that were not loaded.

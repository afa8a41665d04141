# A standby ran out of memory at a whole state

**Found by** two outside testers of 0.7.0, both models.

**How it showed.** With the advised heap of twice the space, it died when its follower came back after 50 s.

**Cause.** It built all new stores beside the old ones, in order to compare them. A large step likewise held its pages, the old rows and the new.

**The fix.** `HeldPartition` changes one store in place, page by page from a file, and notes only the keys that changed.

**Test.** `HeldPartitionTest` checks the merge on random stores, that it keeps the one store, and that unchanged rows are not sent. Both testers' scripts now pass, with 420 MB in 802 MiB and 303 MiB in 606 MiB.

**Cost.** Steps of over 4 MB pass through the temporary folder. Three parts are read ahead, and not eight.

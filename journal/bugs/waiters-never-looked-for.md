# Waiting takes got nothing, although their tuples were there

- **Found by** a check of the fix for [waits without a key](keyless-waits-end-node.md), by another model. That fix had caused it.
- **How it showed.** 1,500 clients waited for a tuple each, in 256 partitions. Of 30 whose tuples were written, up to 15 still waited after 100 s.
- **Cause.** A call waits in spells of 5 s, and joined the end of `LookingRound`'s line for each. If the line took longer, those far back never came to its front.
- **Fix.** A take, lease or read keeps one `Place` for all its waits. It goes to the end only when a look for it has been sent, and that look may wake its next wait. The looks also keep their own place in the line for memory.
- **Cost.** None. The last of those 30 is served after 20 to 30 s on a crowded machine, which is one round of looks.
- **Test.** `ManySearchesTest.waitersKeepTheirPlacesIfLookingForAllOutlastsOneWait`.
- **Expected to fail.** One round of looks can still be long. `ManyWaitersTest.knownIssueTheLastOfHundredsOfReadsInRunsIsServedLate` shows that, with a client that has 200 kB of room and links of 20 ms. It looked for about 17 reads a second.

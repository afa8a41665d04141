# A voter of a lost history crashed when the heir took it in

- **Found by** the first run of `RemediesTest`, in four seeds of eight.
- **How it showed.** The node ended with "a leader contradicts committed entry".
- **Cause.** A replica started again empty for a leader of a later era only if its own log gave it no vote. A lost move had given it one.
- **Fix.** It does so too if that leader addresses it as a learner.
- **Cost.** After an heir goes on alone, the other survivors are filled anew.
- **Test.** `RemediesTest.obeyingStatusEndsEveryWait`.

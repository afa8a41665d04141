# A leader that learned of another folder in its seat could stop its node

- **Found by** reading, by a model; not shown on real processes.
- **How it showed.** In a scripted test, a leader that was cut off heard a trial vote that named another boot id for it. It became unsure and went on leading, and an unsure leader's next proposal throws.
- **Cause.** A trial changes no term, so nothing deposed it.
- **Fix.** A leader that becomes unsure resigns.
- **Cost.** None.
- **Test.** `RestartRuleTest.aLeaderResignsWhenATrialShowsThatAnotherFolderHasItsSeat`.

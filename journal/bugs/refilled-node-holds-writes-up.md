# A node that filled again just after its return held writes up

- **Found by** a model that ran the [scripted tests on other seeds](../scripted-tests-on-other-seeds.md).
- **How it showed.** On quick disks, `FullNodeTest.aDiskThatFillsAgain…` had a write of 2 s refused, although a majority had room.
- **Cause.** A node that returns for an election stays for 2 s, so that the election can end. It did so after every return. On the test's own seed, the write came late enough.
- **Fix.** `Withdrawal` makes it stay only if one of its groups was without a leader.
- **Cost.** None. Each relapse still doubles the absence.
- **Test.** `FullNodeTest.aDiskThatFillsJustAsItsNodeReturns…`. It was not shown on real processes.

# A copy of the once-lone first node led because its network came up late

- **Found by** an outside test of suspected faults, by a model.
- **How it showed.** The first node of three was started without `--join` on a copy from its time alone, and its packets passed only 3 s later. It served an old row and confirmed about 20 writes, which were lost.
- **Cause.** It listened for 1.3 s, since peers dial every second. They do so only while their dials are refused. If the machine is dark, each dial hangs for over 3 s, with gaps of 2 s between its packets.
- **Fix.** It listens for 2 s longer than a dial can hang, which is 5 s. If the machine has not rebooted, [the witness](old-copies-on-majority.md) also shows the copy to be old.
- **Open.** A copy that stays cut off for longer, and was told of no other node, still leads. Nothing tells it from a lone node that has rebooted. `--join` closes that.
- **Cost.** A lone node serves 3.7 s later after a reboot.
- **Test.** `OldFoldersTest.suchACopyLeadsNothingThoughItsNetworkIsLateAndItIsToldOfNobody`. `aCopyThatHasGoneOnAloneStopsForGoodWhenItMeetsTheCluster` shows what is open.

# A node that had missed a deploy stored what the old constructor made

- **Found by** an outside test of the clients, by a model.
- **It showed** at a node that was paused while a deploy lifted a constructor's cap. It acknowledged a later write of `cents: 5000`, and stored 100.
- **Cause.** It trusted its own map, and so read the JSON with the old record. Partitions checked only for clients that were newer.
- **Fix.** A write or completion that was made from a text names the revision that read it. A partition past that answers `Passed`, and the client loads the newer program and reads the text again.
  If another partition has saved its piece, the call began before the deploy ended, and the other pieces follow as they are.
  Under an idempotency key the key's first use is fenced, and not the pieces, since every repeat takes the form of that use. Records that a Java caller has made are left alone.
- **Rejected.** Asking for the map first adds a round trip. A plain 503 would fail writes at every deploy.
- **Cost.** A call that a new revision overtakes is read and sent twice. The protocol changed. Not measured.
- **Test.** `MissedConstructorsTest.aText`, `aTextUnderAKeyAndItsRepeat` and `theTextOfACompletion`.

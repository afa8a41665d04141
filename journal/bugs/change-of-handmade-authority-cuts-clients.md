# A new authority beside a handmade one cut off clients

- **Found by** a check of an earlier fix, by a model.
- **How it showed.** After step 1 of a change of authority, no client with a token could connect.
- **Cause.** A client trusted a handmade authority only while its file had none from `blackboard credentials`.
- **Fix.** A client also trusts the authorities that precede the first such one, so appending never takes one away. Nodes do not, so no order of the file makes an owner.
- **Cost.** A client whose file begins with an outside authority, against the manual, trusts that for nodes too, as in 0.5.0.
- **Test.** `TrustTest.appendingNeitherAddsNorDropsOneForAClient`.

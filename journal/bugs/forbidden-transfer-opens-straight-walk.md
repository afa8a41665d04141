# A forbidden change opened a walk across a river

- **Found by** an outside tester of 0.7.0, a model.
- **How it showed.** A rule against `north` to `south` gave a walk of 140 s from `south` to `north`, where the bridge makes it 4 km.
- **Cause.** Any rule between two stops replaced the streets' distance with the straight one, whether or not it applied. The random towns had no streets, so the two were equal there.
- **Fix.** A link holds both distances. The straight one counts only within a station, or under a permitting rule that applies to the two rides.
- **Test.** `TransferRulesTest`, whose walks are twice the straight line.
- **Cost.** The streets are also searched for near stops that rules name.

# A forbidden change also forbade a first walk

- **Found by** an outside tester of 0.7.0, a model.
- **How it showed.** With `west,east,3` in `transfers.txt`, a journey from the stop `west` was empty, and one from its position was not.
- **Cause.** `Changes.fromStop` applied the rules for changes to a rider who had not ridden. The independent check of `RandomJourneysTest` had the same belief, so it agreed.
- **Fix.** A first or last walk passes over rules that forbid. One that permits still counts, with its time, since it shows a way that the map may lack.
- **Test.** `TransferRulesTest` compares seeded towns with and without their forbidding rules. It needs no model of what a rule means.
- **Cost.** None.

# A paused expiry was missing from the metrics

- **Found by** an outside tester of 0.7.0, a model.
- **How it showed.** `blackboard_rule_paused` had no series for a paused expiry, so its alert never fired. No metric counted expired rows.
- **Cause.** The metrics follow the rules' statistics, and an expiry had none.
- **Fix.** Each expiry has a rule's statistics: the rows that it has removed, and those that it cannot move. The count is stored with the rules' counts, in the field that no sum of tasks includes, so admission does not take deleted rows for finished work.
- **Test.** `RowExpiryTest`.
- **Cost.** None.

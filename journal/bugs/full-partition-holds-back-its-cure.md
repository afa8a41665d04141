# A nearly full partition held back the outputs that would empty it

- **Found by** a model's check of the fixes for [rows](remote-rows-end-full-nodes.md) and [completions](full-partition-refuses-its-cure.md). They caused it, except for tasks without a round.
- **How it showed.** On six nodes, one rule filled partition 1. Another's outputs would each have removed a document there, and waited for good. Completions with such outputs over 1 KiB were refused.
- **Cause.** A sender cannot tell what a trigger will do, and judged it by its size.
- **Fix.** It tries. Each rule, and each type of completions' outputs, may send a partition that is out of room half a channel's worth of triggers or merged tuples (`Trials`). The receiver invites another trial once the shortage is a second old, and whenever it reaches a new low (`Relief`). The invitation is an acknowledgement that asks for a resend, so no format changed.
- **Considered.** Judging by the inputs of the triggered rule: a put and a delete both name a slot. One higher mark for all triggers: the producer would reach that too.
- **Cost.** A producer of triggers adds a channel's worth more before it stops. Until the partition has room, its cure goes at a trial every 200 ms.
- **Test.** `OtherPartitionsRoomTest.triggersEmptyThePartitionThatOtherTriggersHaveFilled`.
- **Limits.** A trial must free more than all trials add. So a rule stays held if its first triggers remove nothing. A leader of 0.5.0 invites no second trial.
- **Expected to fail.** `OtherPartitionsRoomTest.knownIssueARuleStaysHeldIfItsFirstTriggersFreeNothing` shows the rule that stays held. Twenty such triggers of 2 kB were enough.

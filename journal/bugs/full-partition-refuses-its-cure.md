# A full partition refused the completions that would empty it

- **Found by** an outside test of the fix for [lease outputs](lease-outputs-end-full-nodes.md), by a model. That fix caused it.
- **How it showed.** On six nodes, a rule filled partition 1 with documents and queued jobs at partition 0. Each completion's output of 8 bytes would have deleted a document. All were refused as `full`, for good.
- **Cause.** Completions were refused at the same mark at which the rule stops, `NO_SPARE`. So a producer that was ahead always shut its consumer out.
- **Fix.** Outputs of up to 1 KiB each, and a channel's worth in a call, are refused only at `NO_ROOM`.
- **Considered.** Letting every output through until `NO_ROOM`. Bulky results would then use up the room that the triggers need.
- **Cost.** Small outputs that delete nothing may fill the last seventeenth of the memory for tuples. Size is only a guess at purpose: a larger trigger is still refused.
- **Test.** `OtherPartitionsRoomTest.smallOutputsStillClearThePartitionThatARuleHasFilled`.

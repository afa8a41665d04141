# Under the new group protocol, a second reader ended the first

- **Found by** an outside test of 0.6.0, by a model, on a broker of 4.1.1.
- **Cause.** Such a broker refuses a commit that crosses a change of the member's epoch. `commitAsync` hands that on as `StaleMemberEpochException`, which the reader took for fatal. Our tests ran only 4.4.0, which is more lenient, and joined only idle readers.
- **Fix.** Every failure that a change of members can cause may pass, wherever in the chain of causes it is, and also when the offsets are read. The manual names the oldest brokers.
- **Test.** `tools/kafka/run.py --mishaps busy_joins` on 4.0.0, where 0.6.0 exits, and `oldest_broker` on 3.9.1.

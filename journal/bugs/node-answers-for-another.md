# A node confirmed a revocation, or its release, for another

- **Found by** an outside test of the operator's tools, by a model.
- **How it showed.** A member restarted at the address of one that was down. `access revoke` reported full success, and `cluster finalize` went through.
- **Cause.** Both filed an answer under the id of the member whose address they had dialled.
- **Fix.** `Client.node` and `DirectCall` take the member, and [check who answers](reused-address-strands-clients.md). Deploys, drops, removals, stop tokens and a lone voter's questions go by id too.
- **Cost.** A command's call to a member takes one more round trip.
- **Test.** `ReusedAddressesTest.noNodeAnswersForOneWhoseAddressItHasTaken`.

# An enabled task never fired, and `await` said finished

**Found** by an outside test of the engine, by a model, which compared random rules with plain Java: 10 of 42 programs went wrong.

**It showed** with eight small writes and no fault. A rule takes an item with `order.sku() == item.sku()`, and tests
`budget.left() >= order.price()`. Two orders wait for one sku, the older too dear. The item arrives, and the cheap order stays,
until another such item comes or the leader changes.

**Cause.** A [crowd](../following-the-change.md) wakes only its oldest waiter, and is offered that waiter's number again once it has
settled. The dear order settled by joining the budget's crowd, which overwrote `Task.wanted` with its price. So the items' crowd was
offered the price in place of the sku, and forgot its other waiters.

**Fix.** A task keeps the number for which it was woken, `wokenFor`, beside the crowd that woke it.

A crowd's index also assumed that a bag's rows only rise, which would hide a taken tuple that is put back in its place. It is now told of those
(`EngineTest.aTupleThatReturnsToItsOldRowIsOfferedToACrowd`).

**Cost.** Eight bytes for each task. Speed was not measured.

**Test.** `WakingTest.aWokenTaskThatGoesOnToWaitForAnotherInputLetsTheNextOneTry`, and `MarketTest`, which gives
[the simulator](../what-the-simulator-found.md#it-missed-a-task-that-slept-and-raised-two-false-alarms) the reach that it lacked.

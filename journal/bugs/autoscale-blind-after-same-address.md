# The autoscaler did nothing for ten minutes after a machine replaced a dead node at its address

- **Found by** an outside test of the operator's tools, by a model.
- **It showed** with `--min 4`: the ordered machine came up at the dead node's address, another node died, and no order followed.
- **Cause.** Such a machine gets the dead node's id, which is no admission, and only admissions met an order.
- **Fix.** A member that was down, and is back on a disk that it cannot prove to be its own, meets the order too.
- **Cost.** The dead machine also counts if it returns after a reboot. Another death may then order a machine while the first order is still booting, and any spare is drained later.
  An add command that only restarts the dead process still leaves its order open: nothing tells that from a node that came back by itself.
- **Test.** `ClusterCommandTest.aNewMachineAtADeadNodesAddressMeetsTheOrder` failed without the fix.

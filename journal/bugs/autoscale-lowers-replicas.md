# The autoscaler lowered five replicas to three

**Found** by an outside test of the operator's tools, by a model.

**It showed** on an idle cluster with the default `--min 3`: a space that had asked for five replicas was left with three, and nothing said so.

**Cause.** The autoscaler knew nothing of replicas.

**Fix.** While a space asks for five, it keeps five nodes, unless `--max` is lower. It also goes on reading while a move waits for room, since a new node is what ends that.

**Cost.** Two more idle nodes.

**Tests.** `AutoscalerTest.idlenessLeavesASpaceItsFiveReplicas` and `aMoveThatWaitsForRoomDoesNotStopTheReadings`.

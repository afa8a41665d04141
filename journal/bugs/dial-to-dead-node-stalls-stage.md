# A dial to a dead node held up a stage

- **Found by** `LostMachineTest` [in other histories](../scripted-tests-on-other-seeds.md). A model traced it, with a log of every post that went to a dead node.
- **How it showed.** When 3 of 100 nodes lost power, a run took up to 776 ms longer than without a fault.
- **Cause.** In a large cluster most nodes have no link to a given other. One that first needed the dead node 420 ms after its death dialled it, and trusted the dial for 350 ms, since TLS starts slowly. Every later stage could do the same from another node, until the map had the news.
- **Fix.** Once a dial has gone unanswered for 30 ms, a copy of each further post goes over open links to another replica of its group. That one passes it on, and tells the sender who leads.
- **What failed on the way.** At first every post that met a handshake was copied. A late copy of "not ready" then overtook a partition's "ready", and the coordinator lost 225 ms after a planned handover.
- **Cost.** Above 80 nodes, posts go twice during a slow handshake. A node that is short of time sends no copies. It was not measured on real processes.
- **Test.** `LostMachineTest.noRunWaitsUntilADialToADeadNodeIsOverdue`. Its run takes 142 to 256 ms in 25 histories. Without the fix it took 460 to 484 ms in 10 of 13.

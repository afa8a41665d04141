# After a failed `up`, a copied folder stood for the running original

- **Found by** a test of this round's fixes on real processes, by a model that had not written them.
- **It showed** with a copy of a local cluster's folder. `cluster up` in the copy started the nodes whose ports were free, and failed at the first that was taken. Commands on the copy then acted on the original.
- **Cause.** A folder [stands for its cluster](../naming-the-cluster.md) while any of its own processes runs, and a copy has the same id. Ports were checked node by node.
- **Fix.** No node is started while a node of another folder has any of this folder's ports.
- **Cost.** One look through the machine's processes for each `up`. Two local clusters whose ports overlap cannot run in part, side by side.
- **Test.** `SharedPortsTest.aCopyStartsNoNodeBesideTheOriginal`, on real processes.
- **On the way.** The tester's script was not kept, so the case was rebuilt from its title.

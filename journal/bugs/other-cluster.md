# Commands on a stopped cluster's folder acted on the running one

- **Found by** an outside test of the operator's tools, by a model.
- **It showed** with two local clusters on the default port. `scale` on the stopped one drained the other's nodes, and then deleted its own undrained data.
- **Cause.** A folder stood only for a list of ports.
- **Fix.** The folder holds its cluster's id, and every call for it names that. `up` also refuses to start an empty node while a stranger has one of the folder's addresses, since it would join that. [Every call names its cluster](../naming-the-cluster.md) has the design, what was rejected, and the cost.
- **Test.** `SharedPortsTest`, with a folder as 0.3.0 left it, and a copied one.

# A feed's command served Meridian to anyone on its machine

- **Found by** an outside test of access control, by a model.
- **How it showed.** On a secured cluster, `meridian traffic -` without `--url` listened on loopback. A caller with no token saved an incident through it, with the feed's rights.
- **Cause.** The command runs a whole service for its own use, and a server without credentials takes every caller for the owner. `meridian route` did the same.
- **Fix.** `Service.serveOnly` draws a secret that never leaves the process, and every listener of that service demands it, also on a cluster without credentials.
- **Considered.** TLS with a throwaway authority would make keys at every start. Calling the handlers without a socket would be a second path through admission and limits.
- **Cost.** One comparison of a token for each of the command's own requests.
- **Test.** `RolesTest.aFeedsOwnServiceAnswersNobodyElse` tries every port of a real feed's process.

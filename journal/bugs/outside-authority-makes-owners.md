# An outside authority in `ca.pem` made owners of its customers

- **Found by** an outside test of access, by a model.
- **How it showed.** Once a service's `https.p12` came from a public authority, `meridian traffic --url` refused that service. The way round was to append the authority to `ca.pem`. A node with that file let in any of the authority's client certificates as a member.
- **Cause.** One list of authorities served both HTTPS, which checks names, and the connections of members, which do not.
- **Fix.** `Trust` keeps two. HTTPS trusts the file and Java's own authorities. Members trust only the cluster's. Trusting just the authority behind one's own key would have broken a change of authority, so the cluster's are known by the name that `blackboard credentials` gives them.
- **Cost.** A process that uses HTTPS reads Java's trust store.
- **Test.** `TrustTest`.

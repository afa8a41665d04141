# `cluster roll` with a token's folder left a node down

- **Found by** an outside test of access, by a model.
- **How it showed.** The roll stopped node 1, and failed to start it.
- **Cause.** A local cluster's nodes get the command's credentials, and only the node looked at them.
- **Fix.** A command that would start a node asks for `member.p12` first: a roll before it stops one, and `scale` before it lists one.
- **Cost.** None.
- **Test.** `PrivacyTest`.

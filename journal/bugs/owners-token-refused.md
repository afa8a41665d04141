# Commands refused the owner's token

- **Found by** an outside test of access, by a model.
- **How it showed.** An administrator with `ca.pem` and the owner's `token`, as the manual hands them out, could run no command.
- **Cause.** A node's own port judged only named tokens, though its HTTPS knew the owner's.
- **Fix.** `Logins` also compares a token with the one in the node's folder.
- **Cost.** None.
- **Test.** `DoorsTest`.

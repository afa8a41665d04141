# An unusable `https.p12` kept a retired key valid

**Found by** an outside test of access, by a model.

**How it showed.** During a change of authority, an `https.p12` with another password was installed. The node kept its old `ca.pem` and `member.p12` too, so the leaked key still made tokens. No message named the file.

**Cause.** All three files were adopted together or not at all.

**Fix.** `ca.pem` and `member.p12` must fit each other and are adopted together. `https.p12` is adopted by itself. A key store that cannot be opened is named.

**Cost.** A renewal opens the key stores twice.

**Test.** `KeyFolderTest`, in both directions. Both cases failed before the fix.

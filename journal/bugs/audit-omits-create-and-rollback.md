# The audit log omitted `cluster create`, and called a rollback a deploy

- **Found by** a check of an earlier fix, by a model.
- **How it showed.** No line said who had created the cluster. A rollback read "deploys to the space".
- **Cause.** The control group writes the log, and does not exist yet at a creation. A rollback is the same request as a deploy.
- **Fix.** The first node logs the request and the creation. A change to a program from the space's history is logged as a rollback, with that revision, which needs no new bytes.
- **Cost.** Deploying an earlier jar again also reads as a rollback.
- **Test.** `AccessTest.changesAreLoggedWithWhoMadeThemAndNoSecretIs`.

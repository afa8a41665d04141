# A local cluster came up without its credentials

**Found by** an outside reading of the product against its manual, by a model.

**How it showed.** A cluster that was made with `BLACKBOARD_CREDENTIALS` served plain HTTP, with no token, after a `cluster up`
without that variable.

**Cause.** Only the variable said that the cluster had credentials.

**Fix.** The first start with them leaves a file `secured`. With that file and no credentials, no node is started.

**Cost.** A cluster of 0.3.0 is protected from its first start with credentials under this release.

**Test.** `PrivacyTest.aClusterThatHadCredentialsDoesNotComeUpWithoutThem`.

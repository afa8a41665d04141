# A bucket that answers 403 for a missing key would slow a standby

**Found by** an outside tester of 0.7.0, a model, as a suspicion. No real service was tried.

**Cause.** A standby asks for the next step before it exists, and expected 404. Amazon's service is thought to answer 403 to a caller that may list only a prefix, as the manual advises.

**The fix.** After a 403 the key is looked up in a listing. Also, `s3:/bucket`, with one slash, is now refused, where it made a local folder.

**Test.** `S3TargetTest` and `TimedTargetTest`.

**Cost.** On such a bucket, one more call for each look.

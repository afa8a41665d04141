# A `read` token's take found nothing, instead of being refused

- **Found by** an outside test of access, by a model.
- **How it showed.** A worker with the wrong token looked healthy until its first job came.
- **Cause.** A take without a key first searches, which needs only `read`.
- **Fix.** The client looks its token up in its map before it searches. Nodes still judge the take itself.
- **Cost.** One digest for each take with a token.
- **Test.** `DoorsTest`.

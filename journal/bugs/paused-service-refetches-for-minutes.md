# A service that was paused fetched its whole cache several times over

- **Found by** an outside tester of 0.7.0, a model.
- **It showed** after a pause of 35 s, behind a link that fills the cache in 30 s. The service was still behind after 71 s and 200 MB, its `stale=ok` lookups hung, and `/ready` said 200. Every `Mirror` did this.
- **Cause.** Once the nodes had dropped the mirror's version, every key counted as changed. The pins of that step lasted 15 s and were never renewed, so the next step had the same gap.
- **Fix.** The mirror [keeps an anchor](../catching-up.md), and fetches only what has changed since. `/ready` [fails](../lost-region.md#ready) while a service lags and its twin does not.
- **Test.** `MirrorRecoveryTest`, `TrailingTest` and `LaggingServiceTest`. The script now takes 5 MB.
- **Cost.** A few pins every two or three seconds, and old versions at the nodes while a mirror is away.

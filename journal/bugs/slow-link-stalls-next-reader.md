# On a slow link, a reader never got past its predecessor's last request

- **Found by** the model that mended [the same for a first attempt](kafka-reader-livelocks-on-slow-link.md).
- **How it showed.** At 60 kB/s, the request was too old at every arrival.
- **Cause.** A repeat cannot be split, since its idempotency key covers just those records.
- **Fix.** After such a refusal, the next attempt is dated for when it will arrive. The group's note has that date, so a successor still waits until the attempt can no longer apply.
- **Cost.** That successor waits longer by the time of one upload, and five minutes at most. A request that needs longer than that, or than an HTTP timeout, still cannot arrive.
- **Test.** `tools/kafka/run.py --mishaps traffic`.

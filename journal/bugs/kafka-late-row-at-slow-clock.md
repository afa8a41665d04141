# A paused reader's request applied at a service with a slow clock

- **Found by** an outside test of the connectors on real processes, by a model.
- **How it showed.** A proxy held a request for 48 s, and gave it to a service whose clock was 50 s slow. It overwrote the successor's newer speed.
- **Cause.** Only `sent_at` fenced the request, by that service's clock.
- **Fix.** The successor has [used the same key](kafka-replay-reopens-road.md), so the late request is a repeat.
- **Cost.** None. A clock must not be slower than a key lasts.
- **Test.** `tools/kafka/run.py --mishaps traffic`. It tests the shared key, with one clock.

# A node that could not load a program answered with 400

- **Found by** an outside test of the core, by a model.
- **It showed** when a node with a smaller heap joined after a deploy. The repeat of a keyed write that had applied got `bad_request` there, as did every other call on that space.
- **Cause.** The client refuses as `INVALID` if it cannot load the space's program, and the HTTP API passed that on as the request's fault.
- **Fix.** That refusal is marked as the process's own (`Refused.isLocal`), and HTTP answers it with 503. The reason stays `INVALID` for Java callers, whose next try would fail alike,
  and since deploys and stand-in programs tell it from an outage by that.
- **Cost.** None.
- **Test.** `NodeCommandTest.aNodeThatCannotLoadAProgramDoesNotBlameTheRequest`.

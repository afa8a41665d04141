# A call that got no reply is still open

Three known issues said that a write which its caller had given up could overwrite a later, confirmed one: behind a proxy that holds it, behind thousands of pipelined requests, and behind a slow leader or a large upload.

## Why no system can end them

Take two histories. In one, a caller sends a write and waits. In the other it sends the same bytes earlier, leaves, and writes the same row elsewhere, while the bytes lie in a proxy, a socket's buffer or a link. The server reads the same bytes at the same time in both, with the hang-up not yet behind them.
It must apply the write in the first history, and so does in the second.

## Tries at refuting it

| Idea | Why it fails |
|---|---|
| Date each request | The Java client does, which is why a call that *ends*, even as `Unknown`, is safe. But a caller that is killed has not waited for its date to pass, and a plain HTTP request has no date. A short date only narrows the window, and refuses slow links. |
| Ask the caller to confirm before the write applies | The confirmation is then the message that is held. |
| Refuse a request that is older than the row's last write | The server cannot know its age, only when it arrived. |
| Read every pipeline to its end before starting any of it | The end of the stream can lie behind the client's own buffer, or be sent a moment later. A client that never stops sending would never be served. |

## The bound

The caller closes the gap: it repeats the call under its key until it has an answer, or reads its connection to the end. A held copy then finds its stored reply. Keys last ten minutes, since replies cannot be kept for ever.

`tools/bounds/held-write-applies-once` and `answered-pipeline-keeps-order` test that, and each shows the overwrite with `CONTROL=1`, which leaves the caller's step out. `LateCallsTest` holds a Java caller to the times in [the promises](../../docs/internals/promises.md#calls-that-were-given-up).

# VROOM could not read a table of over 500 places

- **Found by** an outside trial of navigation and dispatch, by a model.
- **Cause.** A large table was sent in chunks. VROOM asks for `Connection: close`, reads to the end, and knows no chunks.
- **Fix.** Such a client gets the reply as one of HTTP/1.0 does. A table that breaks off is still noticed, since its JSON has no end.
- **Option.** A `Content-Length` would need the whole table in memory, or a second pass.
- **Test.** `StreamedReplyTest.forAClientThatAsksForCloseItEndsWithItsConnection`.

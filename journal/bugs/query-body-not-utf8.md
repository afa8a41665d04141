# A query whose JSON was not UTF-8 was answered for other text

- **Found by** an outside test of the clients, by a model.
- **It showed** with `{"name":"Müller"}` saved as Windows-1252: the query said `false`, where a write of those bytes got 400. A byte-order mark, which a write accepts, got 400.
- **Cause.** The body was made a string first, with U+FFFD for each bad byte. [The earlier fix](query-not-utf8.md) covered only the URL. On the command line, only JSON arguments were checked.
- **Fix.** The parser gets the bytes, as it does for a write. Both commands refuse any argument that the JVM could not decode.
- **Cost.** A bare `FIELD=VALUE` cannot name text that really holds U+FFFD. HTTP and Java can.
- **Test.** `JsonTest.aQuestionIsDecodedAsATupleIs` and `anArgumentThatWasNotTextIsRefused` failed without the fix.

# Requests within the limits ended a small service

- **Found by** an outside test on real processes, by a model. A test of every route then found more.
- **How it showed.** 800 OSRM tables at once ended a service of 256 MB, and so did one incident of 1.38 million edges. At 192 MB, so did crowds of requests with 200,000 short speeds or 100,000 edges, while a lone body of 8 MiB got 429 for ever.
- **Cause.** Memory was counted after it was spent, or not at all. URLs were free, and waited in their parsed form. An incident became a JSON tree before its edges were counted. Rows were charged by their text, and the server held 64 MiB of bodies whatever the heap. A large request's charge for waiting could also take the room that its own work needed.
- **Fix.** `Admission` charges URLs as it does bodies, also with `stale=ok`, and keeps large ones to less than half of the room. A write is charged for its rows once it has read them. Tables wait as their text. Incidents are read by the token, rows are judged in parts, and the heap bounds the bodies and a request's origins.
- **Cost.** A table's request is parsed twice. A small service says 429 sooner to large requests.
- **Test.** `EveryRouteTest`, which also fails for a route that has no case.

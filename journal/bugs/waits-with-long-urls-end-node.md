# Waiting requests with long URLs ended a node

- **Found by** an outside test under load, by a model.
- **How it showed.** 300 clients each waited for a text of 120,000 characters, and a node with a heap of 256 MB ran out of memory.
- **Cause.** A request was not charged for its URL, which is held in several forms and sent to each partition. The client also kept the last 256 templates of takes whole.
- **Fix.** A request is charged for its URL and headers, and a call for its match. Long templates are kept as digests. Long heads may take only half of the room, and what settles a take is not refused for the sake of other requests.
- **Cost.** Such a node serves about two dozen of those requests at once, and the others get 429.
- **Test.** `EveryRouteOnASmallHeapTest`, with its long matches.

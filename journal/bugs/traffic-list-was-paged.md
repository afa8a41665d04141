# A list of traffic that seemed wrong was only paged

During kills and a move to doors, one `GET /v1/traffic` differed from a checker's model on 61 edges. That checker ignored `next`, and a page ends after 250 ms.

We repeated the test with a checker that follows `next`, and judges each page at its own run. Nodes and services were killed and maps released meanwhile, with plain and regional services.

| Build | Lists | Paged | Wrong edges | Wrong by the first page alone |
|---|--:|--:|--:|---|
| Unchanged, with the service paused in mid-call | 990 | 8 | 0 | up to 117 in a list |
| Changed to end a page after every cell | 184 | 184, with 34 or 35 pages each | 0 | over 100 in most |

So paging explains the difference, and no answer was wrong. The first run itself cannot be replayed.

# "Retry all" succeeded, and left an `inOrder()` key jammed

**Found** by an outside test of [retrying in pages](retry-all-kills.md), by a model. That fix had brought it.

**It showed** with 3,000 tuples of 10 KB parked behind one, and a feed that went on. The retry answered 200, yet every later tuple at the key was parked.

**Cause.** The pages left out tuples that came after the first, so that a feed which goes on failing cannot keep them coming. But between two pages an arrival is parked
behind those that are not yet retried, and then holds back all after it. A discard did the same.

**Fix.** In a bag that keeps order, a page also takes the late tuples of a key whose older ones it frees. If one of an earlier page has failed again, the key is held anyway, and they
are left. A discard retries them too, since they never failed and came after it began.

**Cost.** A call lasts for as long as a feed to such a key outruns its pages, of 4,096 tuples or 4 MiB each.

**Test.** `InOrderTest.aKeyFlowsAgainThoughTuplesArriveBetweenThePagesOfARetryOrDiscard`.

**Expected to fail.** `InOrderTest.knownIssueARetryOfAllLastsAsLongAsAFeedOutrunsIt` shows that cost. Its operator is half a second away, so that 20 MB a second outrun the pages.

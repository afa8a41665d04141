# A release that was run again was deleted three minutes after it was served

**Found by** a review of recent fixes, by a model. No released version has it.

**How it showed.** A release was killed just as the cell numbers went round, and run again. Three minutes later the served map's cells were gone.

**Cause.** An overtaken map keeps its roster for a second deletion, `Lapse(OVERTAKEN)`. When the numbers go round, the next release takes the same numbers.

**Fix.** A `Begin` that goes round deletes every abandoned map at once, with its roster, and sets no second deletion. One that is already set finds no roster.
Giving the next release other numbers would not do: beside a very large map there are none.

**Cost.** One sweep, mostly empty, for each earlier map when the numbers go round. What an overtaken loader writes late at that moment is not cleared if it then dies.

**Since.** An overtaken loader that still lived could write into the winner's numbers, or delete them. [Its fix](frozen-loader-deletes-winner.md) replaced this one.

**Test.** `RivalReleasesTest.aReleaseThatIsRunAgainAsTheNumbersGoRoundStays`.

# Quotes in a name refused a feed

- **Found by** an outside tester of 0.7.0, a model.
- **How it showed.** `"Town Hall "North""` in `stops.txt` stopped the load.
- **Cause.** The reader was strict about text after a closing quote. Its lenient mode would have made [an open quote](open-quote-drops-rest-of-file.md) worse.
- **Fix.** Where the strict reading fails, `Lines` takes the inner quotes as text, with a warning. If that joins values across a comma, the count of values must be the header's.
- **Test.** `GtfsFeedTest.aNameWithStrayQuotesOrLineBreaksLoadsWithAWarning`.
- **Cost.** None for sound lines.

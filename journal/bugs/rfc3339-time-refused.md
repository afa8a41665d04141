# Valid times failed a whole request

- **Found by** an outside test against real feeds, by a model.
- **How it showed.** An `observed_at` with twelve digits of fraction, or a leap second, got 400.
- **Cause.** `OffsetDateTime.parse` is narrower than RFC 3339.
- **Fix.** The fraction is cut to milliseconds. A leap second counts as the last millisecond before it, so that it never goes before an earlier reading.
- **Cost.** None that was measured; a time is parsed only when it differs from the last row's.
- **Test.** `CsvTest.anyTimeOfRfc3339IsRead`.

# A malformed UUID was stored as another

**Found by** a test of Meridian and the clients on real processes, by a model.

**How it showed.** An id with a dash one place off got 200, and replaced the row of another id. The float `1e-60` was stored as 0,
and the instant `23:59:60Z` as `23:59:59Z`.

**Cause.** `Scalar` trusted Java's parsers. `UUID.fromString` pads short groups and cuts long ones, and only the length was
checked.

**Fix.** A UUID must print as the text it came from, in either letter case. A number that would become zero is out of range, a
leap second is refused, and so is `1d` or hexadecimal as a map's key. The parsers of dates, durations and decimals were tried with
odd text, and changed no value.

**Cost.** A client that sends a leap second, or a number too small for its field, now gets 400.

**Test.** `ScalarTest`.

# First fetches left a buffer with every thread

- **Found by** `TimetablesHeapTest`, in a full run on a loaded machine. A service held 24.0 MB for a timetable for which it had charged 19.7.
- **How it showed.** The excess was all byte arrays, and it did not go with time. A heap dump led from arrays of 400 to 500 KB to the thread locals of a pool's threads. It grew with the cores: that feed held 20.7 MB with 8, 22.3 with 16 and 24.0 with 32.
- **Wrong guesses.** The old edition, still held for a moment, and fixed costs that the baseline had not met.
- **Cause.** `KeyRows` encodes each fetched row again, to see whether it can take patches, and did so in a buffer that the thread kept. A client has a thread for each core, and each that happened to take in a page kept a page's size, outside any account. A buffer over the limit was also dropped only at its next use, which might never come.
- **Fix.** A first fetch of a row over 8 KiB uses a buffer of its own. A buffer over the limit is dropped at once. Changed rows still reuse their threads' buffers, which are bounded but not charged.
- **Test.** The same, with the same fifth. Its service now sees 32 cores on any machine, and without the fix it fails at that feed.
- **Cost.** Taking in a row of 400 KB for the first time takes 69 µs, and took 50 in 0.7.0. One of 4 KB takes no longer.

| Feed | Held before, MB | Held now, MB | Charged, MB |
|---|--:|--:|--:|
| 82,720 trips | 29.3 | 24.5 | 25.0 |
| 43,232 stops | 23.9 | 18.0 | 21.7 |
| 298,000 runs | 34.4 | 28.2 | 29.1 |
| 15,506 lines | 24.0 | 17.4 | 19.8 |

# Leftovers lost their expiry, and a failed change of an origin was not reported

- **Found by** a model's reading of the code, during an outside test of Meridian's feeds.
- **How it showed.** A speed of 0 with a `ttl` was listed as a plain `closed`, so posting the leftovers closed the road for good. A parked `Define` was discarded without a word.
- **Cause.** A cell deleted its annotations when it retired, and the loader looked only at the parked tasks of cells.
- **Fix.** A retired cell keeps its annotations. The file gives the end of a speed, or of the incidents that closed an edge, as `ends_at`, and posting it warns of that column. The loader prints each change of an origin that it discards.
- **Cost.** A replaced map holds up to 12 more bytes for each edge, for 11 minutes.
- **Test.** `FailuresAtASwitchTest` and `LeftoverReportTest`.

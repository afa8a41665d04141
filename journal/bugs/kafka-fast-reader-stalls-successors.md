# One reader with a fast clock stopped a feed for hours

- **Found by** an outside test of the connectors on real processes, by a model.
- **How it showed.** A reader was eight hours fast. Its successor, with a right clock, announced a wait of 28,822 s.
- **Cause.** The date went into the group's note before any service had seen it.
- **Fix.** [The clock is checked first](kafka-slow-reader-rejects-good-speeds.md). Bounding the wait would not do, since a delayed request becomes valid at its date.
- **Cost.** None.
- **On the way.** Such a reader then exited before it reached the check, because a broker refuses a bookmark that is dated over an hour ahead, and so did `kafka in`. The connectors' own topics now take the broker's time, and Meridian's reader checks its clock before it writes one.
- **Test.** `CheckedClockTest`, and `tools/kafka/run.py --mishaps traffic,fast_clock`.

# A bus that had caught up made a hop in no time

- **Found by** a model that gave `RandomJourneysTest` its sparse reports back. No release had the rule that it breaks.
- **How it showed.** A report said that a bus left one stop late, and gave only its departure from the next, where it was planned to stay. The bus then arrived in under half of the hop's planned time, or as it left.
- **Cause.** The room for the hop was counted up to the stated departure, but the arrival kept the whole planned stay before it.
- **Fix.** That stay gives way, so the arrival comes no sooner than half of the hop allows.
- **Test.** `LiveReportsTest.aBusCatchesUpByAShorterStay…`, and `RandomJourneysTest`.
- **Cost.** None.

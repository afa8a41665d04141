# A ferry that an extract cut spent its whole duration on what was left

**Found by** a model that read the loader for the outside test of maps, as a lead; the test below confirmed it.

**How it showed.** 111 m of a ten-hour crossing took ten hours.

**Cause.** The duration was spread over the segments that the file has.

**Fix.** A ferry with a missing node goes at the usual 20 km/h, since its length is unknown.

**Cost.** The map must be loaded again.

**Test.** `MapRulesTest.aFerryThatTheExtractCutsDoesNotSpendItsWholeDurationOnWhatIsLeft`.

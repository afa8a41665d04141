# `Embedded.advance` could skip past a timer

- **Found by** the project's own tests: `EmbeddedTest.oneAdvanceFires…` failed once in a full run.
- **How it showed.** A repeating alarm rang three times where real time gives four. Repeated on a busy machine, the test failed in 13 of 180 runs, always in its second space.
- **Cause.** The clock skips to the next timer of any space. The other space's was due a few milliseconds later, and fired by itself after the wait for quiet. Its task was still under way when the next timer was read, so the one that it was about to set was missed.
- **Fix.** The next timer is read before and after a wait for quiet, and the earlier counts.
- **Cost.** Each step of an advance waits twice.
- **Test.** The same one, unchanged. It then passed 180 of 180.

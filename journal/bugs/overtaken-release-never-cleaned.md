# An overtaken release left its cells behind for good

**Found by** an outside test of the clients, by a model.

**How it showed.** A loader was overtaken, uploaded on, and was stopped with Ctrl-C. 62 MiB of cells stayed.

**Cause.** The rules deleted the loser's map and roster once, as the winner began. Only the loser itself would delete what it wrote later.

**Fix.** A loader sends a batch only if it has seen within a second that it still builds, and waits for its batches before it gives up. The rules keep an
overtaken map's roster, and sweep again three minutes later. A loader that stands still for longer than that between a look and a batch, sends it, and is killed
within the next moment can still leave four batches.

**Cost.** One fresh read a second during an upload.

**Test.** `RivalReleasesTest.whatAnOvertakenLoaderWroteLateGoesThoughItIsKilled`.

**On the way.** The look first went through the loader's mirror, and a large release hung: a mirror wakes its callers in the common pool, whose threads all
waited for that look. It is now a plain read. `aLoaderNoticesItsLossBeforeItUploadsThoughItsPoolIsBusy` shows both.

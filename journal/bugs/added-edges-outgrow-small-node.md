# One service accepts more added edges than a small, nearly full node can run

- **Found by** a model, when the control of a script for [several services](services-share-room.md) failed. It is open, and 0.5.0 has it too.
- **How it shows.** Another space fills a node of 64 MB up to its quota, beside a map of about 2,000 vertices. One service accepts 401 far edges. Their run stops for lack of room, and no fresh lookup was answered in the minute that was watched.
  On 0.4.0's map after `cluster finalize`, 150 edges were enough, and 50 were not. On 128 MB, nine requests of 785 edges fitted before finalizing.
- **Cause.** Not traced. The node held 48 to 50 MiB of its 48, and in one trial only 36 were tuples. So the estimate may leave out what the run holds beside them.
- **Test.** The script `added-edges-outgrow-small-node`, which is expected to fail.

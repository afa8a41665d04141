# An accepted loss that never ended

In seed 102000076 at c96b7f6b, `cluster remove --accept-data-loss` did not bring a partition back. Its messages showed a cycle of 4 s, with two causes.

- The unsure survivor had withdrawn for a full disk, and wanted an image. So it ignored the new leader's entries, and knew of no leader. The command repeats its word each
  second, and a replica without a leader began a new era at each repeat. Its next answer then deposed the leader.
- The leader learnt that an image was wanted only after the survivor had been silent for 4 s.

A repeat for the same nodes now begins no era while they are still given up, whether or not the replica knows of a leader. A survivor that has taken one of them back
still begins one, and its term reaches the others. A replica that wants an image also asks for it at the first probe that it ignores.

`RestartRuleTest` has the order of messages.

# A control group without replicas could not be repaired

- **Fault.** `cluster remove --accept-data-loss` refused, though every survivor has the map and the programs.
- **Fix.** `health/ControlFounding` names one survivor as the heir of a group that is placed on it alone, one epoch past the map. That node opens an empty replica, and begins an era after the map's term. The paths for a lost log and a lost move do the rest, so no message changed. `cluster accept-data-loss` does the same when the group's nodes are back on empty disks.
- **Which survivor.** The first idea was the one with the newest map. But any node fetches that before it inherits, and maps differ between two looks. The lowest slot is the same for every command, and has no live parent in the tree, so it looks for the control group itself.
- **One founder.** Every other member must answer, and be fit, since an unfit node's replicas are left out of the cluster's health.
- **Test.** `LostControlGroupTest`, also with a power cut of the founder.

# `protect` left the profiles and timetables open to a drop

- **Who found it.** An outside tester of 0.7.0, a model.
- **How it showed.** After `blackboard protect` on the car's space, the truck's could be dropped unless a service with `admin` ran.
- **Cause.** The runtime does not know that the spaces belong together, and only loaders and services passed protection on.
- **Fix.** The command asks `Companions`, which Meridian provides from its list of profiles. Going by names alone would have protected a drill's copy too, and a link between spaces in the cluster's map would have been a new format.
- **Test.** `RulesUpgradeTest.theCommandProtectsTheCarsProfilesAndTimetablesAndNoNamesake`.
- **Cost.** The command loads Meridian's jars, without the archive of classes. The Java client's `protect` still names one space, and `unprotect` lifts only one.

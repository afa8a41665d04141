# A profile that was changed from driving to cycling kept the car's traffic for good

- **Who found it.** An outside tester of 0.7.0, a model.
- **How it showed.** After `load --replace` made a moped a bike, it still had a jam and an incident that had ended for the car. After the opposite change, nothing could lift a cyclist's closure.
- **Cause.** A copy stores each outcome as a speed that never ends, and a release carries those over as the profile's own. The loader then only stopped the copying.
- **Fix.** The loader refuses the change before it builds anything, and says to drop the space or choose another name.
- **Weighed.** Clearing the traffic at the switch would serve the first direction. The second would silently discard confirmed rows, since a driver can have none of its own, and a loader that died between the switch and the list would leave the same wrong state.
- **Test.** `ProfilesTest.aReleaseCannotMakeADriverACyclistOrTheReverse`.

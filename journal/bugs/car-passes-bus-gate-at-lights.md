# Cars passed a bus gate that is a traffic light

**Found** by a new tester of the fix, a model.

**Symptom.** `motor_vehicle=no` on `highway=traffic_signals` stopped nobody. No release had this.

**Cause.** The fix for crossings took every light for one.

**Fix.** At a light without a `crossing` tag, the bans bind those who drive.

**Test.** `ProfileTagsTest.nodes`.

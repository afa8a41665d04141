# Protection did not reach profiles, timetables or restored copies

- **Found by** [a trial of 0.7.0 from outside](../trying-0.7-from-outside.md).
- **How it showed.** After `protect --space meridian`, its profiles and timetables could still be dropped, and so could the copy that replaced a lost space.
- **Cause.** Protection is a flag of one space in the cluster's map.
- **Fix.** A load protects its space once that is served, if the car's is protected. For protection that comes later, a service with `admin` passes it on, once for each space, so that an operator can still lift it to remove a profile. Other services name the space in their status. After `cluster finalize`, backups and points carry the flag, and a copy under the same name gets it. A copy under another name is for inspection or drills, which end with a drop.
- **Test.** `FamilyTest`, `ProtectedCopyTest` and `StandbyTest.aCopyThatIsPromotedUnderItsSpacesNameIsProtectedAsThatWas`.
- **Cost.** A drill that restores under the same name must `unprotect` before it drops.

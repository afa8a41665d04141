# Restoring the car's space before the truck's could erase a closure

- **Who found it.** A new tester, a model.
- **How it showed.** A state from a release's switch was restored, and the truck's space three seconds later. The truck then drove through a closed road.
- **Cause.** A profile without a space was taken for removed, so the roads that the car had lost were kept for nobody. A release between the two restores reset every side road.
- **Fix.** While a listed profile has no space, lost roads are kept, and a command forgets only the roads that it has lost itself.
- **Test.** `RoadsByPlaceTest.aProfileThatIsRestoredAfterAReleaseFindsItsTraffic`.
- **Cost.** Nothing tells a removed profile from one that will be restored, so the traffic of its roads stays for any map that gains them.

# Nobody relieved a slow leader just after a restart

- **Found by** the simulator, in seed 731444328 of 0.5.0, which an outside test ran. A model [traced it](../six-failed-seeds.md).
- **How it showed.** A leader with a slow disk could reach only one follower, which had just restarted. A run took over 5 s.
- **Cause.** A node took no lead in its first 5 s, however little it had to load.
- **Fix.** It takes leads once each replica has a leader, and has applied its own log and all that it knows to be committed. After 5 s it does so in any case, as before.
- **Considered.** Handing over to any follower that does not limp. That would include busy ones.
- **Cost.** A node can be handed a lead before the JVM has compiled its code.
- **Test.** `LimpingTest.aFollowerThatHasJustStarted…`. Its control, a follower that is still loading, fails if the node takes leads at once. It was not shown on real processes.
- **On the way.** A case of `HungDiskTest` expected the node to be unfit as soon as a write had passed. The lead now moves before that. It demands both within the same 3 s.

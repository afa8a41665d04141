# One fast clock fired timers early when another node was slow to answer

**Found** by an outside tester of 0.7.0, a model.

**Symptom.** With one clock a minute fast and another node paused for a second, up to 322 of 4,000 timers fired early, by up to 1.3 s.

**Cause.** A peer's clock is known only within the call's duration, and the node chose the value nearest to its own. So a slow answer looked like a second fast clock. A dead node's fast reading also stayed for good, and could join a clock that went wrong later.

**Fix.** The peer's *previous* reading is clamped into that interval, and the first is its lower end. Always taking the lower end would make timers late after each slow answer. The reading of a node that does not answer is kept, to outvote a slow clock, but never above the agreed time.

**Test.** `InstantsTest.slowAnswersAndDeadNodesLendNoSupportToAFastClock`.

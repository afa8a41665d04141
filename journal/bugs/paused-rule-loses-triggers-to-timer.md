# A timer took a paused rule's triggers

**Found** by an outside tester of 0.7.0, a model.

**Symptom.** With `withdraw` paused, `decline` declined all 20 covered withdrawals. A bag's expiry or a later untimed rule did the same.

**Cause.** A pause only dropped the rule from those that its bag triggers.

**Fix.** A task leaves a tuple alone if a paused rule would have come first. [The design](../a-pause-only-delays.md) has the options. It costs nothing while no rule of the bag is paused.

**Test.** `PausesOnlyDelayTest.noOtherRuleGetsAPausedRulesTriggers`; 23 of its 40 seeds failed before.

# In a busy space a row never expired beside a waiting trigger

**Found** by a new tester of the fix of expiries, a model.

**Symptom.** Of 20 rows with a merged trigger at their key, whose timer had an hour to go, 4 or 5 were still there 76 s after their time. No release had this.

**Cause.** The expiry waited while such a trigger was stored and any task of any rule was in a round or held back.

**Fix.** It now asks of each trigger at the key whether it can fire, by the test that `explain` uses.

**Test.** `ExpiryOrderTest.aTriggerThatCannotFireKeepsNoRowWhileAnotherRulesTaskIsUnderWay`.

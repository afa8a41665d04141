# Growth anywhere ended the order of a paused key

**Fault.** A task that waits out a burst keeps all others at its key behind it, until much has queued there. "Much" was the fall of the free room since the first pause.
A hot key's lane never empties, so that baseline never moved. Any growth of the space by a 64th, anywhere, let other rules pass. It was a lead from reading, and
`KeyOrderTest.growthElsewhereDoesNotEndALongPause` confirmed it with one large row at another key.

**Fix.** `Lanes` counts the weight of the triggers that have come to paused keys and still wait there. The test is then one comparison, and changes no state.
It compares with the room at rest, since a burst's own outputs make the free room negative. The second bound, of 32,768 tasks, is gone: no test needed it, and the bytes cover it.
`anotherProducersConsumersDoNotPileUpAtAPausedKey` fails without the bound that is left.

**What failed.** At first a task was weighed as it joined its lane. Its trigger is not stored by then, so a thousand pages of 1 kB weighed 241 kB. That test found it.

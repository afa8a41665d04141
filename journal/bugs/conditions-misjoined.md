# Conditions with `OR` or `;` let a truck pass

- **Who found it.** A reader of an earlier fix, a model.
- **How it showed.** `no @ weight>60; length>12` and `no @ (weight>60 AND wet OR length>12)` did not stop a truck of 16.5 m. `oneway:conditional=no @ destination` let cars drive against the arrow towards any goal in the zone. The simplest forms, and the ban by weight that was said to stop walkers, had been mended already.
- **Cause.** Parentheses were thrown away, `AND` was split before `OR`, and a part without `@` was dropped. A purpose lifted any tag.
- **Fix.** `Condition` parses by precedence and parentheses. A bare comparison continues the clause before it, and no purpose changes `oneway`.
- **Test.** `SpellingsTest.aBanHoldsJustIfItsFormulaDoes` makes up formulas, and `ProfileTagsTest.ways` has the examples.
- **Cost.** Somebody who really may drive against the arrow is sent round.

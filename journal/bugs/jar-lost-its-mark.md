# A program that was deployed before finalize ran unguarded on 0.6.0

- **Found by** reading what 0.7.0 had stopped writing, and then on a real node that went back.
- **Cause.** 0.6.0 checks changes to constants only in jars that its deploy has marked. 0.7.0 guards all programs, and dropped the mark. On a 0.6.0 node, `slot.orElse(EMPTY).items().add(x)` then passed one row's items to the next. Deployed by 0.6.0, the same task was parked.
- **Fix.** Before finalize, a deploy marks a jar that has a changeable constant. That costs one more load of the program.
- **Options.** Marking every jar would give every program another hash, so that each repeated deploy made a revision. Keeping 0.6.0's search for doubts would keep hundreds of lines for one attribute.
- **Test.** `GuardsBeforeFinalizeTest`. The level audit looks for new bytes, and cannot see ones that are missing.

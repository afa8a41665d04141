# A space kept an old release's rules for ever, and a feed could alter its map

- **How it showed.** The manual gives services the role `write`, which may not deploy. They logged that every ten seconds and served on, so the rules of 0.5.0 stayed, and those let any `write` token change the map at a node.
- **Fix.** No service opens rules from before 0.6.0. Once the upgrade is finalized, one that may not deploy does not begin to serve on those of 0.6.0 either. It answers 503 and says that `admin` is needed once, and it starts by itself when the rules are new.
- **Weighed.** A service that is already serving on the rules of 0.6.0 goes on, with a warning in its status. Stopping it would make `cluster finalize` an outage, to guard against faults whose worst effect is an outage.
- **What the runtime cannot do.** It knows nothing of Meridian, so a space that nobody serves keeps its old rules until some `admin` opens it.
- **Test.** `RolesTest.aServiceThatMayNotReplaceOldRulesWaitsForOneThatMay`.

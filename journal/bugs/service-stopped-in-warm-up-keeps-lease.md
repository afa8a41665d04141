# A service that was stopped in its warm-up kept its lease

A service takes its lease on tokens as it starts, but the command added the hook that gives it up only after the warm-up, which may last ten minutes. After a SIGTERM in between, every `access revoke` exited with 1 for an hour.
A first trial missed it, since the example town is warm in a second. Monaco showed it.

`TokenFeed` now adds the hook itself, before its first beat, so no way of ending the JVM in order can come between. Taking the lease only after the warm-up would have cost the first requests a 503.
`RolesTest.aServiceThatIsStoppedAsItStartsHoldsUpNoRevocation` tests it.

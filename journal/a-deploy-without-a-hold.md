# A deploy without a hold

## The problem

The first [rolling upgrade](rolling-upgrades.md) at 40,000 updates a second on 50 million edges stayed under a second until `cluster finalize`. Then updates were up to 3.3 s stale, and acknowledgements
had a p99 of 1.2 s over the whole 90 s. Services deploy this release's rules at that moment.

Our first guess was cold code. But acknowledgements do not wait for rules, and the audit log showed a hold. Meridian's keys are computed, as `Names.key(row.cell())`, so a deploy could not tell that they were unchanged.
Each service read the whole index. One then held the space, and read again every row that had changed meanwhile. The hold grows with the map, and one process reads it all.

## Options

| Option | Why not |
|---|---|
| Read the changes several times before the hold | Traffic rewrites most large rows within seconds, so the rounds do not shrink. |
| Try the keys on the nodes | It scales with the cluster, but still decodes every changed row while nothing runs. |
| Let the program declare that its keys are unchanged | A wrong declaration would misplace tuples silently. |
| Trust the layout's probes | They try a few made-up tuples, which is why the hold exists. |
| Compare the classes' bytes | Any other change in the class, or a renumbered lambda, defeats it. |
| **Compare what the functions compute** | Chosen. |

`Formula` follows code without branches, through calls, and lists its steps without the names of classes or methods. Steps whose results are unused count too, since they may throw.
`PlaceCode` also demands that every record in the type only stores its fields, so the new program cannot refuse a stored tuple. Whatever cannot be followed is tried as before.

`ReleasedSpaceTest` fails if a change to Meridian's records brings the hold back.

## Result

In one run each, the worst freshness at `cluster finalize` fell from 3,277 to 1,303 ms, and acknowledgements' p99 from 1,163 to 63. One second still missed the goal of 1,000.

That rest is probably cold code, since all nodes begin on newly loaded classes at the same moment. A node could practise the program on its followers while it tries it, as it does before it takes a lead.
It would have to keep those classes for the deploy. That was not built.

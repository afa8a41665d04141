# A feed's token could replace the map

`meridian load --replace` succeeded with a `write` token, although the manual gives it to `admin`. A release whose rules are unchanged deploys nothing,
so the nodes see only ordinary writes. Only the first load had been tested, and that creates the space.

The loader now checks its own token before it does anything else, and `RolesTest` holds it to that. This stops the command, but not a program that writes the same
tuples at a node. Only rights for single types could stop that, and even they would have to tell a feed's `Change` from a loader's. The manual's limits now say so.

Beginning each release with a fence would have let the nodes refuse it and log it. It was not tried, since a fence also shuts out other loaders' writes, and it would
not stop such a program either.

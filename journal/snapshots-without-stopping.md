# Snapshots: the state on leaving a version, plus late chunks

## The problem

A scan must see a tuple or its consumers' outputs, although at any moment outputs are between partitions. A
bank's accounts must sum to the same total while releases are on their way.

## Options

1. **Pause all tasks until the channels drain.** Simplest, but every scan would stop the space for three or
   four commits, and a partition without a majority would stop all the others.
2. **Cut the roots and read the senders' outboxes.** No extra state if acknowledgements carry versions, but a
   read of one key must ask every partition.
3. **Keep a second store for the version being closed, and log changes to both.** A replica that starts from a
   checkpoint lacks it, and as leader could not compute those changes for its followers.
4. **Log each late chunk as an ordinary row, and add those to the frozen state when it is first read.**

We built 4. There is one store, a new leader needs nothing special, and a version that nobody reads costs
only its late rows. Any replica that saw the version being left can serve it. One that did not says so, and
the client goes to another or asks for a newer version.

## Watches do not use snapshots

The first design had watches compare snapshots. A tuple born and consumed between two versions appears in
neither, and a watch cannot resume from a version that has been dropped, so "no gap" would not hold. A watch
is instead a stored subscription: matching arrivals are numbered and kept in the entry that brings them.
Only watched types pay for it.

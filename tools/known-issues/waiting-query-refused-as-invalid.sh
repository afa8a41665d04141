#!/usr/bin/env bash
# A query on a virtual thread that waits 5 s for the cluster is refused as INVALID, for "processor
# time" that it never used.
# CONTROL=1 runs the query on a platform thread.
exec bash "$(dirname "$0")/harness/java-case.sh" "$1" VirtualQuery

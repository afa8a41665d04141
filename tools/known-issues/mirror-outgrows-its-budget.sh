#!/usr/bin/env bash
# A mirror with a budget of 16 MiB holds 219 MiB when its rows have a map, and the client dies of
# OutOfMemoryError.
# CONTROL=1 stores as many bytes in an array instead of a map.
exec bash "$(dirname "$0")/harness/java-case.sh" "$1" MirrorHeap

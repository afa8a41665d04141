#!/usr/bin/env bash
# Two plain HTTP reads of a 12 MB table whose rows hold a map end the node with OutOfMemoryError.
# CONTROL=1 stores as many bytes in an array instead of a map.
exec bash "$(dirname "$0")/harness/java-case.sh" "$1" PagesOfMaps

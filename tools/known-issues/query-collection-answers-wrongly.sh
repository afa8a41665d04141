#!/usr/bin/env bash
# A Java query whose answer is a Map, Set, List or Optional of the program's enums or records gives
# silently wrong lookups, or a ClassCastException.
# CONTROL=1 opens the space with the caller's own copy of the program.
exec bash "$(dirname "$0")/harness/java-case.sh" "$1" QueryCollections

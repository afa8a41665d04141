#!/usr/bin/env bash
# A take that waits for a merged tuple to reach a value sleeps for up to 5 s after it has.
# CONTROL=1 writes the awaited value in one tuple.
exec bash "$(dirname "$0")/harness/java-case.sh" "$1" MergedWait

#!/usr/bin/env bash
# In a space with runs, a watch reports a row's half-done values, which no finished run ever had.
# CONTROL=1 moves nothing, so the run has no other value on its way.
exec bash "$(dirname "$0")/harness/java-case.sh" "$1" WatchInRuns

#!/usr/bin/env bash
# A taker that dies before its `take` has returned loses the tuple.
# CONTROL=1 kills the taker before it sends its take.
exec bash "$(dirname "$0")/harness/java-case.sh" "$1" Outages -Dcase=deadTaker

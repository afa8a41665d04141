#!/usr/bin/env bash
# A taker that dies before its `take` has returned leaves the tuple in doubt, and an operator returns it.
# CONTROL=1 leaves the operator out, and the job is missing.
exec bash "$(dirname "$0")/harness/java-case.sh" "$1" Outages

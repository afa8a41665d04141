#!/usr/bin/env bash
# Under overload, Space.write has a timeout of 10 s. Passes if it ends within 12.
# CONTROL=1 makes the jobs quick.
exec bash "$(dirname "$0")/harness/java-case.sh" "$1" WriteOutlastsTimeout

#!/usr/bin/env bash
# A deploy relaxes a check in a case of a sealed interface, and an older worker takes under a key.
# CONTROL=1 also changes the constructor's own text, which the client does notice.
exec bash "$(dirname "$0")/harness/java-case.sh" "$1" CheckInCase

#!/usr/bin/env bash
# After one test calls `Embedded.advance`, `at` timers fire early in every space that later tests
# deploy on that node.
# CONTROL=1 leaves out the first test's advance.
exec bash "$(dirname "$0")/harness/java-case.sh" "$1" SharedEmbedded

#!/usr/bin/env bash
# A rollback hides a table that an open mirror holds. Passes if its fresh view lacks the rows.
# CONTROL=1 removes the row first.
exec bash "$(dirname "$0")/harness/java-case.sh" "$1" HiddenTable

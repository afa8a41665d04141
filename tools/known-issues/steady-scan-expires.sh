#!/usr/bin/env bash
# `scan` fails as EXPIRED after 20,000 tuples if its reader works steadily at 9 ms a tuple.
# CONTROL=1 spends 1 ms on each tuple instead of 9.
exec bash "$(dirname "$0")/harness/java-case.sh" "$1" SteadyScan

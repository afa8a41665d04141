#!/usr/bin/env bash
# One call completes 10,000 leases, each with an output of 4 kB of zeros.
# CONTROL=1 fills the outputs with ones.
exec bash "$(dirname "$0")/harness/java-case.sh" "$1" ZeroOutputs

#!/usr/bin/env bash
# Takes that are under way as a partition is lost spend their whole wait on it, while other
# partitions have thousands of matches. Whether a lost leader has admitted any goes by chance.
# CONTROL=1 kills no node.
exec bash "$(dirname "$0")/harness/java-case.sh" "$1" Outages -Dcase=takeAtLostPartition

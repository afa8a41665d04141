#!/usr/bin/env bash
# While some partitions are down, a different write under a used idempotency key is accepted.
# CONTROL=1 kills no node.
exec bash "$(dirname "$0")/harness/java-case.sh" "$1" Outages -Dcase=keyUsedTwice

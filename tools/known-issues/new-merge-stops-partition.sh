#!/usr/bin/env bash
# A deploy that adds a merge passes its trial, fills the node, and leaves the partition serving
# nobody, with no restart.
# CONTROL=1 deploys a merge whose results stay small.
exec bash "$(dirname "$0")/harness/java-case.sh" "$1" Outages -Dcase=newMerge

#!/usr/bin/env bash
# A new merge makes huge results of a few rows, which its trial does not sample. It fills the node,
# and leaves the partition serving nobody.
# CONTROL=1 deploys a merge whose results stay small.
exec bash "$(dirname "$0")/harness/java-case.sh" "$1" Outages -Dcase=newMerge

#!/usr/bin/env bash
# Writes this build's fixtures to a new folder. Once a format is released its fixtures must stay as
# they are: a new format gets new ones beside them, among the tests' resources.
set -euo pipefail
home=$(dirname "$(dirname "$(readlink -f "$0")")")
# shellcheck source=scripts/launch.sh
source "$home/scripts/launch.sh"
find_jdk
find_jars
folder=$(mktemp -d)
maven -q -T4 -pl tools/architecture -am test \
  -Dtest='*FixtureTest#write,ReleasedSpaceTest#write,FormatsTest#write,MeridianLayoutTest#write' \
  -Dsurefire.failIfNoSpecifiedTests=false -Dfixture.folder="$folder"
ls -l "$folder"/*

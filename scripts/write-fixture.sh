#!/usr/bin/env bash
# Rewrites the data folder that FixtureTest opens. Once a format is released its fixture must stay
# as it is: a new format gets a new one beside it.
set -euo pipefail
home=$(dirname "$(dirname "$(readlink -f "$0")")")
# shellcheck source=scripts/launch.sh
source "$home/scripts/launch.sh"
find_jdk
folder=$home/node/src/test/resources
mkdir -p "$folder"
maven -q -pl node -am test -Dtest='FixtureTest#write' -Dsurefire.failIfNoSpecifiedTests=false \
  -Dfixture.folder="$folder"
ls -l "$folder"

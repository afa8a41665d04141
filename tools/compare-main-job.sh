#!/usr/bin/env bash
# Compares checkouts on the main job with one driver, and loads the graph only once for each.
# Call one copy of this script from the top of each checkout that is to be measured:
#
#   ../new/tools/compare-main-job.sh prepare                         builds, generates and loads
#   ../new/tools/compare-main-job.sh run --rate 40000 --seconds 60   measures a copy of that
#
# The arguments of `run` go to `meridian bench`. The variables of scripts/main-job.sh apply, and
# EDGES, MAP, NODES, PORT and SEED must be the same in both steps. These differ from that script's:
#
#   DRIVER     the checkout whose driver measures; by default, the one that holds this script
#   PREPARED   where the loaded cluster is kept; by default, target/main-job in the measured checkout
#   SEED       7 by default, so that every checkout gets the same graph and traffic
set -euo pipefail
job=$(dirname "$(dirname "$(readlink -f "$0")")")/scripts/main-job.sh
prepared=${PREPARED:-$PWD/target/main-job}
export SERVERS=$PWD SEED=${SEED:-7}

case ${1:-} in
  prepare)
    [[ ! -e $prepared ]] || {
      echo "${0##*/}: $prepared exists; remove it to prepare again" >&2
      exit 1
    }
    mkdir -p "$(dirname "$prepared")"
    SAVE_TO=$prepared exec "$job"
    ;;
  run)
    [[ -d $prepared/cluster ]] || {
      echo "${0##*/}: nothing is loaded in $prepared; run prepare first" >&2
      exit 1
    }
    START_FROM=$prepared exec "$job" --untouched "${@:2}"
    ;;
  *)
    echo "usage: ${0##*/} prepare | run [FLAGS OF meridian bench]" >&2
    exit 2
    ;;
esac

#!/usr/bin/env bash
# Two unrelated local clusters on the same port, each in a network namespace of its own, so the port is free for both. Needs root.
# CONTROL=1: the second has another port.
# shellcheck disable=SC2016,SC2046,SC2015
bb=$(realpath "${1:?}")/blackboard
port=${PORT:-28800}
work=$(mktemp -d)
export BLACKBOARD_JAVA_OPTS=-Xmx300m
trap 'kill $(cat "$work"/*/node-*.pid 2>/dev/null) 2>/dev/null; sleep 2; rm -rf "$work"' EXIT
up() { unshare -n sh -c 'ip link set lo up; exec "$0" cluster up --cluster "$1" --nodes 1 --port "$2" --memory 400 --cores 1' "$bb" "$work/$1" "$2"; }
up a "$port" || exit 2
[ "${CONTROL:-}" = 1 ] && port=$((port + 20))
up b "$port" 2>&1 | tee "$work/out"
[ "${PIPESTATUS[0]}" = 0 ] && exit 0
grep -q "in use" "$work/out" && exit 1
exit 2

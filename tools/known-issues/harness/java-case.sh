#!/usr/bin/env bash
# java-case.sh BIN CASE [JVM options]: compiles CASE.java against the release, and runs it.
# Anything but a verdict gives 2.
here=$(realpath "$(dirname "$0")")
bin=$(realpath "$1")
home=$(dirname "$bin")
case=$2
shift 2
# shellcheck source=/dev/null
jdk=$(
  . "$home/scripts/launch.sh"
  find_jdk
  echo "$JAVA_HOME"
) || exit 2
work=$(mktemp -d) && cd "$work" || exit 2
trap 'cd /; rm -rf "$work"' EXIT
"$jdk/bin/javac" -J-XX:TieredStopAtLevel=1 -nowarn -cp "$home/lib/blackboard/*" -sourcepath "$here" -d classes "$here/$case.java" || exit 2
BIN=$bin "$jdk/bin/java" -Xmx512m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=4 --enable-native-access=ALL-UNNAMED "$@" -cp "$home/lib/blackboard/*:classes" "$case"
case $? in 40) exit 0 ;; 41) exit 1 ;; *) exit 2 ;; esac

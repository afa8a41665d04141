# shellcheck shell=bash
# What the launchers and ./test share. The caller sets $home to the folder that holds them.
#
# A release has its jars in lib/. A checkout builds the same layout under target/builds/, in a new
# folder each time, so that a rebuild never changes the jars of a node that is running.
: "${home:?}"
lib=
jvm_options=()

die() {
  echo "${0##*/}: $*" >&2
  exit 1
}

is_jdk_25() {
  local line
  [[ -x $1/bin/javac && -r $1/release ]] || return 1
  while read -r line; do
    [[ $line =~ ^JAVA_VERSION=\"([0-9]+) ]] && ((BASH_REMATCH[1] >= 25)) && return 0
  done <"$1/release"
  return 1
}

# Exports JAVA_HOME. It must be a JDK, because `deploy` compiles single-file programs.
find_jdk() {
  local candidate on_path
  is_jdk_25 "${JAVA_HOME:-}" && return
  on_path=$(readlink -f "$(command -v java)" 2>/dev/null) || true
  for candidate in "${on_path%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    if is_jdk_25 "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  die "no JDK 25 or later was found; install one, or point JAVA_HOME at it"
}

release_version() {
  sed -n 's|^  <version>\(.*\)</version>|\1|p' "$home/pom.xml"
}

maven() {
  command -v mvn >/dev/null || die "Maven was not found; install Maven 3.8 or later"
  (cd "$home" && MAVEN_OPTS="--sun-misc-unsafe-memory-access=allow --enable-native-access=ALL-UNNAMED \
    -XX:TieredStopAtLevel=1 -XX:+UseSerialGC ${MAVEN_OPTS:-}" mvn -B -ntp "$@")
}

# A folder's time changes when a file in it is deleted or renamed, so folders count too.
is_built() {
  local stamp=$home/target/builds/current/started
  [[ -e $stamp && -z $(find "$home"/pom.xml "$home"/{runtime/*,connectors/*,apps/*/*,tools/{check,blackboard,meridian}}/{pom.xml,src/main} \
    -newer "$stamp" -print -quit) ]]
}

# Prints each process's id and command line. A minimal system has no ps.
processes() {
  local file
  ps -eww -o pid= -o args= 2>/dev/null && return
  for file in /proc/[0-9]*/cmdline; do
    echo "${file//[^0-9]/} $(tr '\0' ' ' <"$file")"
  done 2>/dev/null
}

lock_builds() {
  local lock=$home/target/builds/lock holder
  until ln -s $$ "$lock" 2>/dev/null; do
    holder=$(readlink "$lock") || [[ -w ${lock%/*} ]] || die "cannot write to ${lock%/*}"
    if [[ -n $holder && -z $(processes | awk "\$1 == $holder") && $(readlink "$lock") == "$holder" ]]; then
      rm -f "$lock"
    fi
    sleep 0.2
  done
  trap 'rm -f "$home/target/builds/lock"' EXIT
}

# Keeps the last hour's builds, which a launcher may be about to start, and any that are in use.
remove_unused_builds() {
  local old running
  running=$(processes)
  while read -r old; do
    [[ $running == *"$old/"* ]] || rm -rf "$old"
  done < <(find "$home/target/builds" -maxdepth 1 -name 'build-*' -mmin +60)
}

# gather MODULE FOLDER OTHERS...: copies a module's jars to a folder, but for those that others have.
gather() {
  local jar other
  mkdir -p "$2"
  for jar in "$home/$1"/target/launcher/{,lib/}*.jar; do
    for other in "${@:3}"; do [[ ! -e $other/${jar##*/} ]] || continue 2; done
    cp "$jar" "$2"
  done
}

build() (
  local builds=$home/target/builds fresh
  mkdir -p "$builds" || die "cannot write to $home/target"
  lock_builds
  is_built && return
  echo "Building Blackboard..." >&2
  fresh=$(mktemp -d "$builds/build-XXXXXX")
  chmod 755 "$fresh"
  touch "$fresh/started"
  # Jars of an earlier version have other names, and would stay on the class path.
  rm -rf "$home"/{runtime/*,connectors/*,apps/*/*,tools/*}/target/launcher/{lib,*.jar}
  if ! maven -q -T4 -Plaunchers -Dblackboard.build=target/launcher -Dmaven.test.skip \
    -pl :blackboard-tools,:meridian-tools -am package </dev/null >"$builds/log" 2>&1; then
    cat "$builds/log" >&2
    rm -rf "$fresh"
    die "the build failed"
  fi
  gather runtime/node "$fresh/lib/blackboard"
  gather connectors/kafka "$fresh"/lib/{kafka,blackboard}
  gather connectors/s3 "$fresh"/lib/{s3,blackboard,kafka}
  gather tools/blackboard "$fresh"/lib/{blackboard-tools,blackboard,kafka,s3}
  gather apps/meridian/app "$fresh"/lib/{meridian,kafka}
  # All of Meridian's commands share one parser, which needs the flags for topics.
  cp "$fresh"/lib/kafka/blackboard-topics-*.jar "$fresh/lib/meridian"
  gather tools/meridian "$fresh"/lib/{meridian-tools,meridian,kafka}
  ln -sfn "${fresh##*/}" "$builds/current"
  remove_unused_builds
)

# Sets $lib to the folder that holds blackboard/, meridian/ and their tools, building it if need be.
find_jars() {
  [[ -n $lib ]] && return
  if [[ -e $home/pom.xml ]]; then
    is_built || build || exit 1
    lib=$(cd -P "$home/target/builds/current/lib" && pwd)
  else
    lib=$home/lib
  fi
}

# launch FOLDERS MAIN_CLASS ARGUMENTS...: the folders are in $lib, with spaces between them.
launch() {
  local folders=$1 main=$2 options folder jars=
  shift 2
  find_jdk
  find_jars
  for folder in $folders; do jars+=":$lib/$folder/*"; done
  # Without a locale, as under cron, the JVM would garble every argument that is not ASCII.
  [[ $(locale charmap 2>/dev/null) != ANSI_X3.4-1968 ]] || export LC_ALL=C.UTF-8
  read -ra options <<<"${BLACKBOARD_JAVA_OPTS:-}"
  # JvmFlags says why allocation merges are left alone.
  exec "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED \
    -XX:+UnlockDiagnosticVMOptions -XX:-ReduceAllocationMerges \
    --sun-misc-unsafe-memory-access=allow -Xlog:disable -Xlog:all=warning:stderr \
    -Dblackboard.home="$home" ${jvm_options[@]+"${jvm_options[@]}"} ${options[@]+"${options[@]}"} \
    -cp "${jars#:}" "$main" "$@"
}

# shellcheck shell=bash
# Functions shared by the scripts in this directory.

project_directory=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")
# A release archive has no sources, and is its own distribution directory.
distribution_directory=$project_directory
[[ ! -f $project_directory/pom.xml ]] || distribution_directory=$project_directory/target/dist

exit_with_error() {
  echo "adrollup: $*" >&2
  exit 1
}

# Sets JAVA_HOME to the first Java 25 among the bundled runtime, JAVA_HOME, PATH and the usual
# installation directories.
find_jdk() {
  local candidate path_java
  path_java=$(readlink -f "$(command -v java)" 2>/dev/null) || true
  for candidate in "$project_directory/runtime" "${JAVA_HOME:-}" "${path_java%/bin/java}" \
    /usr/lib/jvm/* /usr/lib64/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    ~/.sdkman/candidates/java/* ~/.jdks/* ~/.asdf/installs/java/* \
    {,~}/Library/Java/JavaVirtualMachines/*/Contents/Home \
    {/opt/homebrew,/usr/local}/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    if [[ -x $candidate/bin/javac || $candidate == "$project_directory/runtime" ]] &&
      grep -qs '^JAVA_VERSION="25[".]' "$candidate/release"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  exit_with_error "no JDK 25 found. Install Temurin 25 (https://adoptium.net) or your" \
    "distribution's openjdk-25-jdk, or set JAVA_HOME to an existing JDK 25."
}

run_maven() {
  command -v mvn >/dev/null ||
    exit_with_error "Maven 3.8 or later is required. Install the 'maven' package."
  command -v npm >/dev/null ||
    exit_with_error "Node.js 20 or later, with npm, is required to build the dashboard."
  (cd "$project_directory" && mvn --batch-mode --no-transfer-progress "$@")
}

# Unpacks this platform's Zstandard and Snappy libraries from the jars in directory $1 to $1/native,
# so that they need no executable temporary directory.
unpack_native_libraries() (
  case $(uname -sm) in
    'Linux x86_64') zstd_path=linux/amd64 snappy_path=Linux/x86_64 ;;
    'Linux aarch64') zstd_path=linux/aarch64 snappy_path=Linux/aarch64 ;;
    *) exit 0 ;;
  esac
  snappy_path=org/xerial/snappy/native/$snappy_path
  mkdir -p "$1/native"
  cd "$1/native" || exit
  "$JAVA_HOME/bin/jar" --extract --file ../zstd-jni-*.jar "$zstd_path/"
  "$JAVA_HOME/bin/jar" --extract --file ../snappy-java-*.jar "$snappy_path/"
  mv "$zstd_path"/*.so libzstd-jni.so
  mv "$snappy_path"/*.so .
  rm -r linux org
)

# Builds module $1 into the distribution's subdirectory $2, unless that is newer than every source.
build_if_stale() {
  local stamp_file=$distribution_directory/$2/.built
  [[ -f $project_directory/pom.xml ]] || return 0
  mkdir -p "$distribution_directory"
  (
    if command -v flock >/dev/null; then flock 9; fi
    if [[ -f $stamp_file && -z $(find "$project_directory"/{pom.xml,*/*/pom.xml,*/*/src/main} \
      -newer "$stamp_file" -print -quit) ]]; then
      exit 0
    fi
    echo "Building adrollup..." >&2
    rm -rf "${distribution_directory:?}/$2"
    run_maven --quiet --threads 1C --projects ":adrollup-$1" --also-make -Dmaven.test.skip package >&2
    [[ $2 != lib ]] || unpack_native_libraries "$distribution_directory/lib"
    touch "$stamp_file"
  ) 9>"$distribution_directory/.lock"
}

# Usage: launch_class MODULE SUBDIRECTORY MAIN_CLASS [ARGUMENT]...
launch_class() {
  find_jdk
  build_if_stale "$1" "$2"
  exec_java "$2" --add-modules=jdk.incubator.vector "${@:3}"
}

# Usage: exec_java SUBDIRECTORY [JVM_OPTION]... MAIN_CLASS [ARGUMENT]...
exec_java() {
  local options_file=$project_directory/app/cli/src/main/resources/jvm.options
  [[ -f $options_file ]] || options_file=$project_directory/lib/jvm.options
  # shellcheck disable=SC2086 # Each variable holds several options, and later ones win.
  exec "$JAVA_HOME/bin/java" "@$options_file" ${ADROLLUP_HEAP_OPTS:-} ${ADROLLUP_JAVA_OPTS:-} \
    -cp "$distribution_directory/$1/*" "${@:2}"
}

# Prints the path of the JVM's ahead-of-time cache for the current jars and JDK.
get_aot_cache_file() {
  local checksum
  # shellcheck disable=SC2012 # The listing is only hashed.
  checksum=$(TIME_STYLE=+%s LC_ALL=C ls -lLn "$JAVA_HOME/release" \
    "$distribution_directory"/lib/*.jar | cksum)
  echo "$distribution_directory/lib/adrollup-${checksum%% *}.aot"
}

# Records cache file $1, once. The cache only shortens start-up, so a failure is ignored.
# It holds no adapters, which are machine code that the JVM would also run on a different CPU.
create_aot_cache() {
  local training_directory training_class=com.caravel.adrollup.cli.AotTraining
  [[ ! -e $1.log && -w $(dirname "$1") ]] || return 0
  (set -o noclobber && : >"$1.log") 2>/dev/null || return 0
  echo "Recording the start-up cache..." >&2
  training_directory=$(mktemp -d)
  if (
    (exec_java lib -XX:TieredStopAtLevel=1 "$training_class" "$training_directory") &&
      exec_java lib -XX:TieredStopAtLevel=1 -Xmx1g "-XX:AOTCacheOutput=$1.tmp" \
        -XX:+UnlockDiagnosticVMOptions -XX:-AOTRecordTraining -XX:-AOTAdapterCaching \
        "$training_class" "$training_directory"
  ) </dev/null >"$1.log" 2>&1; then
    mv "$1.tmp" "$1" 2>>"$1.log" || true
  fi
  rm -rf "$training_directory"
}

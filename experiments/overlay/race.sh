#!/usr/bin/env bash
# race.sh PATCH|COMMIT [CASES [SEEDS]]: runs Race.java on a scratch copy of a commit, or of the one that a patch applies to.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
commit=$1
[[ ! -f $here/$1.patch ]] || commit=$(sed -n '1s/^Applies to //p' "$here/$1.patch")
git -C "$here/../.." archive "$commit" | tar -x -C "$copy"
cd "$copy"
[[ $commit == "$1" ]] || patch -s -p1 <"$here/$1.patch"
mvn -B -q -pl modules/overlay -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
path=modules/overlay/target/classes:modules/overlay/target/test-classes:$(cat modules/overlay/target/classpath)
"$JAVA_HOME/bin/javac" -proc:none -d race -cp "$path" "$here/Race.java"
"$JAVA_HOME/bin/java" -cp "race:$path" dev.braid.overlay.Race "${2:-.}" "${3:-8}"

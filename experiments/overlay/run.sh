#!/usr/bin/env bash
# run.sh PATCH|shipped TESTS [MAVEN OPTION...]: prints the tests' figures for three seeds, from a scratch copy of HEAD
# or of the commit that the patch's first line names.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
commit=HEAD
[[ $1 == shipped ]] || commit=$(sed -n '1s/^Applies to //p' "$here/$1.patch")
git -C "$here/../.." archive "$commit" | tar -x -C "$copy"
cd "$copy"
[[ $1 == shipped ]] || patch -s -p1 <"$here/$1.patch"
for seed in 1 2 3; do
  # A loser fails the tests' limits, which is the point.
  mvn -B -q -pl modules/overlay -am test -Dsurefire.failIfNoSpecifiedTests=false -Dtest="$2" -Dseed=$seed "${@:3}" 2>&1 |
    grep Mbit | sed "s/^/$1, seed $seed: /" || true
done

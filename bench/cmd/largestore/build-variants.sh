#!/usr/bin/env bash
# Builds qcmesh and largestore in three variants, each in a subdirectory of OUTPUT_DIRECTORY:
#   current   this checkout
#   release   the release in RELEASE_CHECKOUT, which is a884166 in the published figures
#   shrunken  this checkout; its largestore writes files of about a 1,024th of the real size, and its qcmesh does not merge them
set -euo pipefail
if (($# != 2)); then
  echo "usage: $0 OUTPUT_DIRECTORY RELEASE_CHECKOUT" >&2
  exit 2
fi
output_directory=$(realpath -m "$1")
release_checkout=$(realpath "$2")
checkout=$(realpath "$(dirname "$0")/../../..")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
export CGO_ENABLED=0

build_qcmesh() { go build -C "$1" -trimpath -o "$output_directory/$2/" ./cmd/qcmesh; }
build_largestore() { go build -C "$1/bench" -trimpath -mod=mod -o "$output_directory/$2/" ./cmd/largestore; }

# set_value FILE PREFIX VALUE replaces the integer or shift after PREFIX.
set_value() {
  grep -Eq "^\s+$2 +[0-9]" "$1" || { echo "$1 has no line that starts with $2" >&2; exit 1; }
  sed -Ei "s/^(\s+$2 +)[0-9][0-9 <]*/\1$3/" "$1"
}

build_qcmesh "$checkout" current
build_largestore "$checkout" current

cp -r "$release_checkout" "$work_directory/release"
cp -r "$checkout/bench/cmd/largestore" "$work_directory/release/bench/cmd/"
sed -Ei 's/GetTimes: +host.GetRecordTimes,?//; /protocol\/host"/d' "$work_directory/release/bench/cmd/largestore/store.go"
build_qcmesh "$work_directory/release" release
build_largestore "$work_directory/release" release

cp -r "$checkout" "$work_directory/shrunken"
cd "$work_directory/shrunken"
set_value internal/storage/tuning.go partitionSize: '3 << 19'
build_qcmesh . shrunken
set_value internal/storage/tuning.go segmentSize: '56 << 10'
set_value internal/storage/tuning.go maxReplaySize: '5 << 19'
set_value bench/cmd/largestore/store.go 'batchSize +=' 32
set_value bench/cmd/largestore/store.go 'maxUnsyncedBytes +=' 0
build_largestore . shrunken

#!/usr/bin/env bash
# Usage: scripts/release.sh [OUTPUT_DIRECTORY]
#
# Writes reproducible archives with a static binary for linux/amd64 and
# linux/arm64, and their checksums, to OUTPUT_DIRECTORY (default dist/). It then
# runs the demo from this machine's archive, outside the checkout.
set -euo pipefail
root=$(realpath "$(dirname "$0")/..")
output_directory=$(realpath --canonicalize-missing "${1:-$root/dist}")
staging_directory=$(mktemp --directory)
trap 'rm -rf "$staging_directory"' EXIT

cd "$root"
version=$(git describe --tags --match 'v*' --always --dirty)
commit_time=$(git log -1 --format=%ct)
mkdir -p "$output_directory"
for architecture in amd64 arm64; do
  name=qcmesh-$version-linux-$architecture
  echo "Building $output_directory/$name.tar.gz" >&2
  CGO_ENABLED=0 GOOS=linux GOARCH=$architecture \
    go build -trimpath -buildvcs=true -ldflags='-s -w' -o "$staging_directory/$name/qcmesh" ./cmd/qcmesh
  scripts/copy-release-files.sh "$staging_directory/$name"
  tar --create --directory "$staging_directory" --sort=name --mtime="@$commit_time" \
    --owner=0 --group=0 --numeric-owner --mode=u=rwX,go=rX "$name" | gzip --no-name >"$output_directory/$name.tar.gz"
  rm -r "${staging_directory:?}/$name"
done
(cd "$output_directory" && sha256sum "qcmesh-$version"-linux-*.tar.gz | tee SHA256SUMS)

name=qcmesh-$version-linux-$(go env GOHOSTARCH)
echo "Running the demo from $name.tar.gz" >&2
cd "$staging_directory"
tar --extract --file "$output_directory/$name.tar.gz"
"$name/qcmesh" demo >/dev/null

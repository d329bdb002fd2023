#!/usr/bin/env bash
# Usage: scripts/copy-release-files.sh DIRECTORY
#
# Copies what a release archive holds beside the binary: the manual, the deployment
# files, the examples, the schemas, the other files that the manual links to, and the
# licenses of the libraries in the binary.
set -euo pipefail
target_directory=$(realpath "$1")
cd "$(dirname "$0")/.."
git ls-files -z README.md CHANGELOG.md Dockerfile deploy docs examples 'proto/*.proto' receipt/testdata \
  internal/storage/doc.go internal/model/registry/entry.go test/audit test/upgrade/testdata/make-fixtures.sh |
  xargs -0 cp --parents --target-directory "$target_directory"
{
  cat internal/operations/console/web/third_party/LICENSES.txt
  GOOS=linux go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Version}} {{.Dir}}{{end}}{{end}}' ./cmd/qcmesh | LC_ALL=C sort -u |
    while read -r module version directory; do
      printf '\n\nThe binary includes the Go module %s %s.\n\n' "$module" "$version"
      find "$directory" -maxdepth 1 -type f \( -iname 'licen[cs]e*' -o -iname 'copying*' -o -iname 'notice*' \) -print0 | LC_ALL=C sort -z | xargs -0 cat
    done
} >"$target_directory/THIRD_PARTY_NOTICES.txt"

#!/usr/bin/env bash
# Usage: scripts/copy-release-files.sh DIRECTORY
#
# Copies what a release archive holds beside the binary: the manual, the deployment
# files, the examples, the schemas, and the other files that the manual links to.
set -euo pipefail
target_directory=$(realpath "$1")
cd "$(dirname "$0")/.."
git ls-files -z README.md CHANGELOG.md Dockerfile deploy docs examples 'proto/*.proto' receipt/testdata \
  internal/storage/doc.go internal/model/registry/entry.go test/audit test/upgrade/testdata/make-fixtures.sh |
  xargs -0 cp --parents --target-directory "$target_directory"

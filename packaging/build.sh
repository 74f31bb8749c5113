#!/bin/bash
# Usage: [VERSION=1.2.3] [GOARCH=arm64] packaging/build.sh OUTPUT_DIRECTORY NFPM_COMMAND...
# Builds shotfs and shotfs-devtools, each as a static binary, a Debian package and an RPM.
set -euo pipefail
umask 022
mkdir -p "$1"
OUTPUT_DIRECTORY=$(realpath "$1")
nfpm=("${@:2}")
cd "$(dirname "$0")/.."

PACKAGE_ARCH=$(go env GOARCH)
commit=$(git log -1 --date=format:%Y%m%d%H%M --format=%cd.%h 2>/dev/null || echo unknown)
VERSION=${VERSION:-0.2.0~$commit}
UNIT_DIRECTORY=$(mktemp -d)
trap 'rm -rf "$UNIT_DIRECTORY"' EXIT
export PACKAGE_ARCH OUTPUT_DIRECTORY UNIT_DIRECTORY VERSION

install -m 644 packaging/systemd/*.service "$UNIT_DIRECTORY"
for role in meta volume; do
	sed "s/@ROLE@/$role/" packaging/systemd/node.service.in >"$UNIT_DIRECTORY/shotfs-$role@.service"
done

# build_packages NAME BUILD_TAGS
build_packages() {
	CGO_ENABLED=0 GOOS=linux go build -trimpath -tags "$2" -o "$OUTPUT_DIRECTORY/$1" \
		-ldflags="-s -w -X github.com/tallowmere/shotfs/internal/cli.releaseVersion=$VERSION" ./cmd/shotfs
	for format in deb rpm; do
		env -u GOARCH "${nfpm[@]}" package --config "packaging/$1.yaml" --packager "$format" --target "$OUTPUT_DIRECTORY"
	done
}

build_packages shotfs nodevtools
build_packages shotfs-devtools ""

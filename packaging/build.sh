#!/bin/bash
# Usage: [VERSION=1.2.3] [GOARCH=arm64] packaging/build.sh OUTPUT_DIRECTORY
# Builds a static binary and a Debian package.
set -euo pipefail
umask 022
mkdir -p "$1"
output_directory=$(realpath "$1")
cd "$(dirname "$0")/.."

architecture=$(go env GOARCH)
commit=$(git log -1 --date=format:%Y%m%d%H%M --format=%cd.%h 2>/dev/null || echo unknown)
version=${VERSION:-0.1.0~$commit}
CGO_ENABLED=0 GOOS=linux go build -trimpath -o "$output_directory/shotfs" \
	-ldflags="-s -w -X github.com/tallowmere/shotfs/internal/cli.releaseVersion=$version" ./cmd/shotfs

root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT
chmod 755 "$root"
install -d "$root"/{DEBIAN,etc/shotfs,lib/systemd/system,usr/share/doc/shotfs}
install -D "$output_directory/shotfs" "$root/usr/bin/shotfs"
install -D packaging/mount.shotfs "$root/usr/sbin/mount.shotfs"
ln -s mount.shotfs "$root/usr/sbin/mount.fuse.shotfs"
install -D -m 644 packaging/logrotate.conf "$root/etc/logrotate.d/shotfs"
install -m 644 CHANGELOG.md docs/*.md examples/{farm-task.sh,smb.conf} packaging/{alerts.yaml,sysctl.conf} "$root/usr/share/doc/shotfs"
install -m 644 packaging/systemd/*.service "$root/lib/systemd/system"
for role in meta volume; do
	sed "s/@ROLE@/$role/" packaging/systemd/node.service.in >"$root/lib/systemd/system/shotfs-$role@.service"
done

install packaging/debian/{postinst,prerm} "$root/DEBIAN"
echo /etc/logrotate.d/shotfs >"$root/DEBIAN/conffiles"
sed "s/@VERSION@/$version/; s/@ARCHITECTURE@/$architecture/" packaging/debian/control.in >"$root/DEBIAN/control"
dpkg-deb --root-owner-group -Zgzip --build "$root" "$output_directory"

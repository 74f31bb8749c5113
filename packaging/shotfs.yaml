# The nfpm description of the main package. build.sh sets the variables.
name: shotfs
version: ${VERSION}
version_schema: none
arch: ${PACKAGE_ARCH}
maintainer: shotfs maintainers
section: otherosfs
homepage: https://github.com/tallowmere/shotfs
umask: 0o022
description: |-
  shared file system for render studios with several sites
  Gives every site one namespace. Contains the meta and volume servers, the FUSE
  mount and the command-line tool.
recommends: [logrotate, rsync]
overrides:
  deb: {depends: [ca-certificates, fuse3, passwd]}
  rpm: {depends: [bash, ca-certificates, fuse3, shadow-utils, util-linux]}
scripts: {postinstall: packaging/postinstall.sh, preremove: packaging/preremove.sh}
contents:
  - {src: "${OUTPUT_DIRECTORY}/shotfs", dst: /usr/bin/shotfs, expand: true}
  - {src: packaging/mount.shotfs, dst: /usr/sbin/mount.shotfs}
  - {src: mount.shotfs, dst: /usr/sbin/mount.fuse.shotfs, type: symlink}
  - {dst: /etc/shotfs, type: dir}
  - {src: packaging/logrotate.conf, dst: /etc/logrotate.d/shotfs, type: config|noreplace}
  - {src: "${UNIT_DIRECTORY}/*.service", dst: /lib/systemd/system/, expand: true, packager: deb}
  - {src: "${UNIT_DIRECTORY}/*.service", dst: /usr/lib/systemd/system/, expand: true, packager: rpm}
  - {src: docs/*.md, dst: /usr/share/doc/shotfs/}
  - {src: CHANGELOG.md, dst: /usr/share/doc/shotfs/}
  - {src: "examples/{farm-task.sh,smb.conf}", dst: /usr/share/doc/shotfs/}
  - {src: "packaging/{alerts.yaml,sysctl.conf}", dst: /usr/share/doc/shotfs/}

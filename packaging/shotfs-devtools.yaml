# The nfpm description of the development tools. build.sh sets the variables.
name: shotfs-devtools
version: ${VERSION}
version_schema: none
arch: ${PACKAGE_ARCH}
maintainer: shotfs maintainers
section: otherosfs
homepage: https://github.com/tallowmere/shotfs
umask: 0o022
description: |-
  demo, dev cluster and benchmarks of shotfs
  Adds the commands shotfs demo, shotfs dev and shotfs bench.
depends: [shotfs]
contents:
  - {src: "${OUTPUT_DIRECTORY}/shotfs-devtools", dst: /usr/bin/shotfs-devtools, expand: true}

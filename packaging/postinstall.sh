#!/bin/sh
# An upgrade restarts nothing: the administrator restarts one node at a time.
set -e
getent group shotfs >/dev/null || groupadd --system shotfs
getent passwd shotfs >/dev/null || useradd --system --gid shotfs --home-dir /var/lib/shotfs --shell /usr/sbin/nologin shotfs
install -d -o shotfs -g shotfs -m 0700 /var/lib/shotfs /var/lib/shotfs-state
if [ -d /run/systemd/system ]; then
	systemctl daemon-reload
fi

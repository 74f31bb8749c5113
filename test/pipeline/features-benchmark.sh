#!/usr/bin/env bash
# Runs the main job on a dev cluster, with or without a quota, a snapshot schedule and an archival in progress.
#
#   test/pipeline/features-benchmark.sh SHOTFS TOPOLOGY on|off [FLAGS OF bench deliver]
#
# Both modes first save a finished show of FRAME_COUNT frames of 13 MB. With "on", its archival starts with the load.
set -euo pipefail
shotfs=$(realpath "$1") topology=$2 mode=$3
work=$(mktemp -d)
cluster=$work/cluster
trap '"$shotfs" dev down --dir "$cluster" >/dev/null; rm -rf --one-file-system "$work"' EXIT
"$shotfs" dev up --dir "$cluster" --topology "$topology" --mounts 4 >/dev/null
export SHOTFS_CONFIG=$cluster/shotfs.yaml
root=$cluster/mnt/lon

[[ $mode == off ]] || sed -i 's/^bucket:$/&\n  redundancy: multi_site/' "$SHOTFS_CONFIG"
mkdir "$root/finished"
seq "${FRAME_COUNT:-100}" | xargs -P 16 -I{} dd if=/dev/urandom of="$root/finished/{}.exr" bs=1M count=13000000 iflag=count_bytes status=none
sleep 12 # The sites poll each other's declaration of the bucket every 10 s.

if [[ $mode == on ]]; then
  "$shotfs" quota set "$root" --bytes 1PB --files 1000000000 >/dev/null
  cat >"$work/policy.yaml" <<POLICY
rules:
  - {match: /**, snapshot: {every: ${SNAPSHOT_INTERVAL:-10s}, keep: 1h}}
  - {match: /finished/**, place_on: bucket, evict_origin: true, priority: low}
POLICY
  "$shotfs" policy apply "$work/policy.yaml" >/dev/null
fi
"$shotfs" bench deliver --dir "$cluster" "${@:4}"
"$shotfs" snapshot list "$root"
"$shotfs" du "$root/finished"

#!/usr/bin/env bash
# Times a new residency rule until `shotfs wait` returns, on a dev cluster of the default topology.
#
#   test/placement/residency-benchmark.sh SHOTFS OTHER_THOUSANDS:MATCHED_COUNT...
#
# Each step extends an unrelated tree to OTHER_THOUSANDS directories of 1,000 files, and then excludes a new directory
# of MATCHED_COUNT files from the site that wrote it. Every file is one chunk on the volumes.
set -euo pipefail
shotfs=$(realpath "$1")
work=$(mktemp -d)
cluster=$work/cluster
trap '"$shotfs" dev down --dir "$cluster" >/dev/null; rm -rf --one-file-system "$work"' EXIT
"$shotfs" dev up --dir "$cluster" >/dev/null
export SHOTFS_CONFIG=$cluster/shotfs.yaml
root=$cluster/mnt/lon

add_rule() { echo "  - {$1}" >>"$work/policy.yaml" && "$shotfs" policy apply "$work/policy.yaml" >/dev/null; }
import_files() {
  mkdir "$work/source"
  head -c $(($2 * 256)) /dev/urandom | split -d -a 6 -b 256 - "$work/source/"
  "$shotfs" import "$work/source" "$1" >/dev/null
  rm -r "$work/source"
}

echo 'rules:' >"$work/policy.yaml"
add_rule 'match: /**, confine_to: [lon, van, mum, bucket]' # A confined file is never inline.
mkdir "$root/other"
import_files "$root/other/1" 1000
directory_count=1 step_count=0
for step in "${@:2}"; do
  thousands=${step%:*} matched_count=${step#*:} name=embargo-$((++step_count))
  seq $((directory_count + 1)) "$thousands" | xargs -r -P 8 -I{} "$shotfs" cp "$root/other/1" "$root/other/{}" >/dev/null
  directory_count=$((thousands > directory_count ? thousands : directory_count))
  import_files "$root/$name" "$matched_count"
  "$shotfs" wait "$root/$name" >/dev/null
  start_time=$EPOCHREALTIME
  add_rule "match: /$name/**, exclude_from: [lon]"
  "$shotfs" wait "$root/$name" >/dev/null
  awk "BEGIN { printf \"$directory_count,000 other files, $matched_count matched: %.1f s\n\", $EPOCHREALTIME - $start_time }"
done

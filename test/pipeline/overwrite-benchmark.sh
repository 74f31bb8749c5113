#!/usr/bin/env bash
# Overwrites 4 KiB of a large file with fsync, on a dev cluster of the default topology, and reports the cost of each overwrite.
#
#   test/pipeline/overwrite-benchmark.sh SHOTFS FILE_MIB
#
# The row "first" changes 8 chunks for the first time. The row "later" changes them 32 more times, at other offsets.
set -euo pipefail
shotfs=$(realpath "$1") size=$2
work=$(mktemp -d)
cluster=$work/cluster
trap '"$shotfs" dev down --dir "$cluster" >/dev/null; rm -rf --one-file-system "$work"' EXIT
"$shotfs" dev up --dir "$cluster" >/dev/null
directory=$cluster/mnt/lon/bench
mkdir "$directory"
head -c "$size"M /dev/urandom | tee "$work/file" >"$directory/file"

sum_fields() { grep -o "\"$1\": *[0-9]*" | awk -F: '{ sum += $2 } END { printf "%.0f", sum }'; }
count_link_bytes() { "$shotfs" dev status --dir "$cluster" --json | sum_fields bytes; }
count_retained_bytes() { "$shotfs" quota show "$directory" --json | tr -d ' \n' | grep -o '"retained":{[^}]*}' | sed -n 1p | sum_fields bytes; }
overwrite_blocks() {
  for block in "${@:2}"; do dd if=/dev/urandom of="$1" bs=4k seek="$block" count=1 conv=notrunc,fsync status=none; done
}

measure_row() {
  local start_bytes start_retained start_time end_time count=$(($# - 1))
  start_time=$EPOCHREALTIME
  overwrite_blocks "$work/file" "${@:2}"
  awk "BEGIN { printf \"$1: local %.3f s, \", ($EPOCHREALTIME - $start_time) / $count }"
  start_bytes=$(count_link_bytes) start_retained=$(count_retained_bytes) start_time=$EPOCHREALTIME
  overwrite_blocks "$directory/file" "${@:2}"
  end_time=$EPOCHREALTIME
  awk "BEGIN { printf \"%.3f s, WAN %d KiB, retained %d KiB\n\", ($end_time - $start_time) / $count, \
    ($(count_link_bytes) - $start_bytes) / $count / 1024, ($(count_retained_bytes) - $start_retained) / $count / 1024 }"
}

sleep 5 # The links are primed after a start.
# shellcheck disable=SC2046
measure_row first $(seq 7 1024 8191)
# shellcheck disable=SC2046
measure_row later $(seq 100 256 8191)

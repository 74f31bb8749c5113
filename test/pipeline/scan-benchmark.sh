#!/usr/bin/env bash
# Times scans and Python's imports on a local disk, in a live directory and in a sealed tree, on a dev cluster of the default topology.
#
#   test/pipeline/scan-benchmark.sh SHOTFS SCALE "local live sealed" ["ls find du python"]
#
# SCALE multiplies the sizes of the scanned trees. The python row needs micromamba, or a conda prefix with numpy in ENVIRONMENT.
# The trees are imported at lon and read at van. Each line has the seconds of the first run and of its repetitions.
set -euo pipefail
shotfs=$(realpath "$1") scale=$2 modes=$3 rows=${4:-ls find du python}
work=$(mktemp -d)
cluster=$work/cluster
trap '"$shotfs" dev down --dir "$cluster" >/dev/null; rm -rf --one-file-system "$work"' EXIT
"$shotfs" dev up --dir "$cluster" >/dev/null
mkdir "$work/local" "$cluster/mnt/lon/live" "$cluster/mnt/lon/sealed"

prepare_ls() { (cd "$1" && seq -f 'beauty.%07.0f.exr' $((30000 * scale)) | xargs touch); }
run_ls() { ls -l "$1"; }

prepare_find() {
  (cd "$1" && seq $((1100 * scale)) | awk '{ print $1 % 35 "/" $1 }' | tee "$work/names" | xargs mkdir -p)
  (cd "$1" && awk '{ for (file = 0; file < 18; file++) print $1 "/" file ".usd" }' "$work/names" | xargs touch)
}
run_find() { find "$1" -name '7.usd'; }

prepare_du() { prepare_find "$1"; }
run_du() { du -s "$1"; }

prepare_python() {
  if [[ -n ${ENVIRONMENT:-} ]]; then
    cp -a "$ENVIRONMENT/." "$1"
  else
    rmdir "$1"
    MAMBA_ROOT_PREFIX=$work/mamba micromamba create -qy --always-copy -p "$1" -c conda-forge python numpy >/dev/null
  fi
  run_python "$1" # It compiles the modules.
}
run_python() { "$1/bin/python" -c 'import numpy'; }

for row in $rows; do
  mkdir "$work/local/$row"
  "prepare_$row" "$work/local/$row"
  for mode in $modes; do
    tree=$work/local/$row
    if [[ $mode != local ]]; then
      "$shotfs" import "$tree" "$cluster/mnt/lon/$mode/$row" >/dev/null
      if [[ $mode == sealed ]]; then
        start_time=$EPOCHREALTIME
        "$shotfs" seal "$cluster/mnt/lon/$mode/$row" >/dev/null
        awk "BEGIN { printf \"$row seal command: %.2f\n\", $EPOCHREALTIME - $start_time }"
      fi
      "$shotfs" sync "$cluster/mnt/van/$mode"
      tree=$cluster/mnt/van/$mode/$row
      sleep 6 # Mounts request no delegation for what has changed within 5 s.
    fi
    printf '%s %s:' "$row" "$mode"
    for _ in $(seq "${RUN_COUNT:-5}"); do
      start_time=$EPOCHREALTIME
      "run_$row" "$tree" >/dev/null
      end_time=$EPOCHREALTIME
      awk "BEGIN { printf \" %.3f\", $end_time - $start_time }"
    done
    echo
  done
done

#!/usr/bin/env bash
# Times everyday tools on a local disk, directly in a mount, and under `shotfs stage`, on a dev cluster of the default topology.
#
#   test/pipeline/stage-benchmark.sh SHOTFS SCALE "local direct stage" ["tar git links write conda"]
#
# SCALE multiplies each size. The conda row needs micromamba, and downloads its packages before it is timed.
# Each line has the row, the mode, the seconds until the tool exited, and the seconds until its result was durable.
set -euo pipefail
shotfs=$(realpath "$1") scale=$2 modes=$3 rows=${4:-tar git links write conda}
repository=$(realpath "$(dirname "$0")/../..")
work=$(mktemp -d)
cluster=$work/cluster
trap '"$shotfs" dev down --dir "$cluster" >/dev/null; rm -rf --one-file-system "$work"' EXIT
export MAMBA_ROOT_PREFIX=${MAMBA_ROOT_PREFIX:-$work/mamba} work scale TIMEFORMAT=%R
"$shotfs" dev up --dir "$cluster" >/dev/null
mkdir "$work/local" "$cluster/mnt/lon/bench"

prepare_tar() {
  [[ -d $work/sources ]] && return
  (cd "$repository" && find internal test -type f | sort | sed -n 1,926p) >"$work/names"
  for copy in $(seq "$scale"); do
    mkdir -p "$work/sources/$copy"
    tar -C "$repository" -cT "$work/names" | tar -C "$work/sources/$copy" -x
  done
  tar -C "$work/sources" -cf "$work/sources.tar" .
}
run_tar() { tar -C "$1" -xf "$work/sources.tar"; }

prepare_git() {
  prepare_tar
  git -C "$work/sources" init -q
  git -C "$work/sources" add -A
  git -C "$work/sources" -c gc.auto=0 -c maintenance.auto=false -c user.name=bench -c user.email=bench@example.com commit -qm sources
}
run_git() { git clone -q "file://$work/sources" "$1"; }

prepare_links() {
  mkdir "$work/local/frames"
  head -c $((240 * scale * 250000)) /dev/urandom | split -d -a 4 -b 250000 --additional-suffix .exr - "$work/local/frames/beauty."
  "$shotfs" import "$work/local/frames" "$cluster/mnt/lon/bench/frames" >/dev/null
  "$shotfs" sync "$cluster/mnt/van/bench"
}
run_links() { cp -al "$1/../frames" "$1/new" && mv "$1/new" "$1/v001"; }

prepare_write() { head -c $((256 * scale))M /dev/urandom >"$work/random"; }
run_write() { dd if="$work/random" of="$1/file" bs=4k status=none; }

prepare_conda() { micromamba create -qy -p "$work/environment" -c conda-forge python numpy >/dev/null; }
run_conda() {
  for copy in $(seq "$scale"); do
    micromamba create -qy --offline --always-copy -p "$1/$copy" -c conda-forge python numpy >/dev/null
  done
}

time_row() { time "run_$1" "$2"; }
export -f time_row run_tar run_git run_links run_write run_conda

count_link_bytes() { "$shotfs" dev status --dir "$cluster" --json | grep -o '"bytes": *[0-9]*' | awk -F: '{ sum += $2 } END { printf "%.0f", sum }'; }

for row in $rows; do
  "prepare_$row"
  site=lon
  [[ $row == links ]] && site=van # The frames and the destination's parent belong to lon.
  for mode in $modes; do
    output=$cluster/mnt/$site/bench/$row-$mode
    [[ $mode == local ]] && output=$work/local/$row
    wrapper=("$shotfs" stage "$output" --)
    if [[ $mode != stage ]]; then
      wrapper=()
      mkdir "$output"
    fi
    start_bytes=$(count_link_bytes) start_time=$EPOCHREALTIME
    "${wrapper[@]}" bash -ec 'time_row "$@"' bash "$row" "$output" 2>"$work/stderr" || { cat "$work/stderr" >&2; exit 1; }
    seconds=$(awk "BEGIN { print $EPOCHREALTIME - $start_time }")
    printf '%s %s: tool %s s, total %.2f s, %d files, WAN %d MB\n' "$row" "$mode" "$(grep -Ex '[0-9.]+' "$work/stderr")" "$seconds" \
      "$(find "$output" ! -type d | wc -l)" $((($(count_link_bytes) - start_bytes) / 1000000))
  done
done

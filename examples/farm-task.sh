#!/bin/sh
# Runs one render task, and exits with status 0 only if every input was read and
# every frame is saved, complete and intact.
#
#   farm-task.sh INPUT_DIRECTORY OUTPUT_DIRECTORY FIRST-LAST COMMAND [ARGUMENT...]
#   farm-task.sh /mnt/shotfs/assets /mnt/shotfs/sh010/frames 1001-1010 \
#       blender -b scene.blend -s 1001 -e 1010 -a
set -eu

if [ "$#" -lt 4 ]; then
	echo "usage: $0 INPUT_DIRECTORY OUTPUT_DIRECTORY FIRST-LAST COMMAND [ARGUMENT...]" >&2
	exit 2
fi
input_directory=$1 output_directory=$2 frames=$3
shift 3

# See what the submitting site has saved, and bring it here before the renderer waits for it.
shotfs sync "$input_directory"
# If prefetch fails, the renderer fetches each file on first read.
shotfs prefetch "$input_directory" || echo "$0: continuing without prefetch" >&2

# Renderers ignore failed reads and saves. exec asks the mount instead.
shotfs exec --mount "$output_directory" -- "$@"

shotfs verify "$output_directory" --frames "$frames"

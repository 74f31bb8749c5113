#!/usr/bin/env python3
"""Renders a Blender shot at the site that has most of its inputs, and publishes it.

    scheduler.py --mount lon=/mnt/lon --mount van=/mnt/van --frames 1001-1048 --input 'tex/hull.<UDIM>.png' sh010/scene.blend sh010/v001

Paths are relative to the mounts. A real scheduler would send the task to a machine of the chosen site; this one uses that site's mount.
"""

from __future__ import annotations

import argparse
import json
import subprocess
import sys
from pathlib import Path

import shotfs


def choose_site(mounts: dict[str, Path], inputs: list[str]) -> str:
    local_mount = next(iter(mounts.values()))
    for site in shotfs.locate([local_mount / path for path in inputs]).sites:
        if site.name in mounts and site.estimated_seconds is not None:
            print(f"{site.name} lacks {site.missing_bytes} bytes, which take {site.estimated_seconds:.1f} s")
            return site.name
    sys.exit("no site with a mount can get the inputs")


def render_shot(mount: Path, scene: str, output_directory: Path, frames: str) -> None:
    first, _, last = frames.partition("-")
    output_directory.mkdir(parents=True, exist_ok=True)
    render = ["blender", "--background", "-noaudio", str(mount / scene), "--render-output", str(output_directory / "beauty.####")]
    subprocess.run(["shotfs", "exec", "--mount", str(mount), "--", *render, "-s", first, "-e", last or first, "--render-anim"], check=True)
    subprocess.run(["shotfs", "verify", "--frames", frames, str(output_directory)], check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--mount", action="append", required=True, metavar="SITE=DIRECTORY")
    parser.add_argument("--input", action="append", default=[], help="a file, directory or frame pattern that the scene reads")
    parser.add_argument("--frames", required=True, metavar="FIRST-LAST")
    parser.add_argument("scene")
    parser.add_argument("output_directory")
    options = parser.parse_args()
    mounts = {site: Path(directory) for site, _, directory in (mount.partition("=") for mount in options.mount)}
    inputs = [options.scene, *options.input]

    site = choose_site(mounts, inputs)
    shotfs.prefetch([next(iter(mounts.values())) / path for path in inputs], site=site)  # The site first applies all that this one has.
    output_directory = mounts[site] / options.output_directory
    render_shot(mounts[site], options.scene, output_directory, options.frames)
    frames = sorted(frame.name for frame in output_directory.glob("beauty.*"))
    shotfs.publish(output_directory / "manifest.json", json.dumps({"site": site, "frames": frames}))


if __name__ == "__main__":
    main()

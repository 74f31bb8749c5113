package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// listLibraryScript prints the directory of Python's standard library, then its sources and their bytecode.
const listLibraryScript = `
import importlib.util, os, pathlib
root = pathlib.Path(os.__file__).parent
print(root)
for source in root.rglob("*.py"):
    if source.relative_to(root).parts[0] not in ("site-packages", "test"):
        for path in filter(os.path.exists, (source, importlib.util.cache_from_source(source))):
            print(os.path.relpath(path, root))
`

// importScript prints the seconds that the imports took, and the number and bytes of the files that they read.
const importScript = `
import os, sys, time
root, paths = sys.argv[1], set()
sys.path.insert(0, root)
sys.addaudithook(lambda event, arguments: event == "open" and paths.add(str(arguments[0])))
start_time = time.monotonic()
import argparse, asyncio, concurrent.futures.process, configparser, csv, dataclasses, decimal, email.mime.multipart, http.server, json
import logging.config, multiprocessing.pool, pathlib, pdb, statistics, tarfile, unittest.mock, urllib.request, uuid, xml.dom.minidom
import xml.etree.ElementTree, xmlrpc.client, zipfile
seconds = time.monotonic() - start_time
sizes = [os.path.getsize(path) for path in paths if path.startswith(root) and os.path.exists(path)]
print(seconds, len(sizes), sum(sizes))
`

// keepAtFirstSite keeps a dev cluster from placing the run's off-site copies at the reader's site.
func (r *pathsRun) keepAtFirstSite(ctx context.Context) error {
	if r.target.DevCluster == nil {
		return nil
	}
	return r.target.replacePolicy(ctx, fmt.Sprintf("- {match: /%s*/**, durability: site}\n", coldRootPrefix))
}

// countInboundBytes returns the bytes that the remote site has received, or zero without a dev cluster.
func (r *pathsRun) countInboundBytes(ctx context.Context) (byteCount int64, err error) {
	if r.target.DevCluster == nil {
		return 0, nil
	}
	status, err := r.target.DevCluster.GetStatus(ctx)
	for _, link := range status.Links {
		if link.To == r.target.Sites[1].Name {
			byteCount += link.Bytes
		}
	}
	return byteCount, err
}

const coldRootPrefix = "cold-"

// measureColdRead calls save and then read, and reports the WAN bytes of read over the bytes that it returns.
func (r *pathsRun) measureColdRead(ctx context.Context, save func() error, read func() (int64, error)) error {
	r.root = coldRootPrefix + r.root
	if err := r.keepAtFirstSite(ctx); err != nil {
		return err
	}
	if err := save(); err != nil {
		return err
	}
	initialCount, err := r.countInboundBytes(ctx)
	if err != nil {
		return err
	}
	readCount, err := read()
	if err != nil {
		return err
	}
	finalCount, err := r.countInboundBytes(ctx)
	if finalCount > 0 {
		r.addFigure("  WAN bytes over bytes read", float64(finalCount-initialCount)/float64(readCount), "x")
	}
	return err
}

// measureColdFiles is measureColdRead for generated files. read must call readFile for each.
func (r *pathsRun) measureColdFiles(ctx context.Context, sizesByName map[string]int64, read func(readFile func(name string) error) error) error {
	return r.measureColdRead(ctx, func() error { return r.generateFiles(ctx, sizesByName) }, func() (byteCount int64, err error) {
		for _, size := range sizesByName {
			byteCount += size
		}
		return byteCount, read(func(name string) error {
			_, err := verifyContent(r.getRemotePath(name), r.newHeader(name, sizesByName[name]))
			return err
		})
	})
}

// measureStage reads as USD composes a stage: a shot names a set, which names its assets in no particular
// order. Several threads load those, and each layer of an asset names the next.
func (r *pathsRun) measureStage(ctx context.Context) error {
	const assetCount, threadCount, minSize, maxSize = 200, 8, 1000, 100_000
	shotLayers, assetLayers := []string{"shot/shot.usda", "shot/set.usda"}, []string{"asset.usda", "payload.usdc", "look/material.usda"}
	random, sizesByName := rand.New(rand.NewPCG(1, 1)), map[string]int64{shotLayers[0]: minSize, shotLayers[1]: maxSize}
	var assets []string
	for _, index := range random.Perm(assetCount) {
		asset := fmt.Sprintf("assets/prop%03d/", index)
		assets = append(assets, asset)
		for _, layer := range assetLayers {
			sizesByName[asset+layer] = minSize + random.Int64N(maxSize-minSize)
		}
	}
	return r.measureColdFiles(ctx, sizesByName, func(readFile func(string) error) error {
		startTime := time.Now()
		if err := runForEachName(ctx, shotLayers, 1, readFile); err != nil {
			return err
		}
		err := runForEachName(ctx, assets, threadCount, func(asset string) error {
			return runForEachName(ctx, assetLayers, 1, func(layer string) error { return readFile(asset + layer) })
		})
		r.addFigure(fmt.Sprintf("cold stage of %d layers", len(sizesByName)), time.Since(startTime).Seconds(), "s")
		return err
	})
}

func (r *pathsRun) measureImports(ctx context.Context) error {
	return r.measureColdRead(ctx, func() error { return r.copyPythonLibrary(ctx) }, func() (byteCount int64, err error) {
		output, _, err := timeProgram(ctx, "python3", "-B", "-S", "-c", importScript, r.getRemotePath(""))
		if err != nil {
			return 0, err
		}
		var seconds float64
		var fileCount int
		_, err = fmt.Sscan(output, &seconds, &fileCount, &byteCount)
		r.addFigure(fmt.Sprintf("cold Python imports of %d files", fileCount), seconds, "s")
		return byteCount, err
	})
}

// copyPythonLibrary keeps the modification times, without which the bytecode would be outdated.
func (r *pathsRun) copyPythonLibrary(ctx context.Context) error {
	output, _, err := timeProgram(ctx, "python3", "-c", listLibraryScript)
	if err != nil {
		return err
	}
	lines := strings.Split(strings.TrimSpace(output), "\n")
	return r.saveFiles(ctx, lines[1:], func(name string) error {
		source := filepath.Join(lines[0], name)
		info, err := os.Stat(source)
		if err != nil {
			return err
		}
		content, err := os.ReadFile(source)
		if err != nil {
			return err
		}
		if err := os.WriteFile(r.getWriterPath(name), content, fileMode); err != nil {
			return err
		}
		return os.Chtimes(r.getWriterPath(name), info.ModTime(), info.ModTime())
	})
}

// measurePlayback reads each frame of two AOVs in turn, as fast as possible. At 24 fps they fill 58% of a link of 1 Gbit/s.
func (r *pathsRun) measurePlayback(ctx context.Context) error {
	const frameCount, beautySize, depthSize = 120, 2_000_000, 1_000_000
	var names []string
	sizesByName := map[string]int64{}
	for index := range frameCount {
		beauty, depth := fmt.Sprintf("beauty.%04d.exr", index), fmt.Sprintf("depth.%04d.exr", index)
		names, sizesByName[beauty], sizesByName[depth] = append(names, beauty, depth), beautySize, depthSize
	}
	return r.measureColdFiles(ctx, sizesByName, func(readFile func(string) error) error {
		startTime := time.Now()
		err := runForEachName(ctx, names, 1, readFile)
		r.addFigure("two cold AOVs side by side", frameCount/time.Since(startTime).Seconds(), "fps")
		return err
	})
}

// Command timeline follows the manifests published under a directory at any site,
// and resumes after a restart where it stopped.
//
//	go run ./examples/timeline -config DIR/shotfs.yaml -site van /shows
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path"
	"syscall"
	"time"

	"github.com/google/renameio/v2"

	"github.com/tallowmere/shotfs/client"
)

const (
	manifestName  = "manifest.json"
	retryInterval = time.Second
)

type timeline struct {
	studio           *client.Client
	root, cursorPath string
}

func main() {
	var options client.Options
	flag.StringVar(&options.ConfigPath, "config", "", "cluster configuration (default $SHOTFS_CONFIG)")
	flag.StringVar(&options.Site, "site", "", "site to connect to")
	cursorPath := flag.String("cursor-file", "timeline.cursor", "file that stores the position")
	flag.Parse()
	if flag.NArg() != 1 {
		log.Fatal("usage: timeline [-config FILE] [-cursor-file FILE] -site SITE DIRECTORY")
	}
	log.Fatal(runTimeline(context.Background(), options, flag.Arg(0), *cursorPath))
}

func runTimeline(ctx context.Context, options client.Options, root, cursorPath string) error {
	cursor, err := os.ReadFile(cursorPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	studio, err := client.Connect(ctx, options)
	if err != nil {
		return err
	}
	defer studio.Close()
	t := timeline{studio: studio, root: root, cursorPath: cursorPath}
	err = t.followManifests(ctx, string(cursor))
	for errors.Is(err, client.ErrCursorExpired) {
		err = t.followManifests(ctx, "")
	}
	return err
}

// followManifests stores each cursor after handling its event, so a crash repeats
// an event and never loses one. Without a cursor it scans the tree once the watch
// has started, so that no manifest falls between the two.
func (t timeline) followManifests(ctx context.Context, cursor string) error {
	for event, err := range t.studio.Watch(ctx, t.root, client.WatchOptions{Match: "**/" + manifestName, Cursor: cursor}) {
		if err == nil && cursor == "" {
			err = t.scanManifests(ctx)
		}
		if err != nil {
			return err
		}
		if event.Type == client.EventSaved || event.Type == client.EventRenamed {
			if err := t.printShot(ctx, event.Path); err != nil {
				return err
			}
		}
		cursor = event.Cursor
		if err := renameio.WriteFile(t.cursorPath, []byte(cursor), 0o644); err != nil {
			return err
		}
	}
	return nil
}

func (t timeline) scanManifests(ctx context.Context) error {
	return fs.WalkDir(t.studio.FS(ctx), path.Join(".", t.root), func(name string, entry fs.DirEntry, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err == nil && entry.Name() == manifestName {
			return t.printShot(ctx, "/"+name)
		}
		return err
	})
}

// printShot retries while the shot is unreachable, so that the cursor does not pass it. It only logs an invalid or removed one.
func (t timeline) printShot(ctx context.Context, manifestPath string) error {
	for ; ctx.Err() == nil; time.Sleep(retryInterval) {
		frameCount, byteCount, err := t.measureShot(ctx, manifestPath)
		if err == nil {
			fmt.Printf("%q: %d frames, %d bytes\n", manifestPath, frameCount, byteCount)
			return nil
		}
		log.Printf("%q: %v", manifestPath, err)
		if !errors.Is(err, syscall.EIO) {
			break
		}
	}
	return ctx.Err()
}

// measureShot never waits for a frame to appear: a site that shows a manifest also shows its frames.
func (t timeline) measureShot(ctx context.Context, manifestPath string) (frameCount int, byteCount int64, err error) {
	encoded, err := t.studio.ReadFile(ctx, manifestPath)
	if err != nil {
		return 0, 0, err
	}
	var manifest struct{ Frames []string }
	if err := json.Unmarshal(encoded, &manifest); err != nil {
		return 0, 0, err
	}
	for _, frame := range manifest.Frames {
		info, err := t.studio.Stat(ctx, path.Join(path.Dir(manifestPath), frame))
		if err != nil {
			return 0, 0, err
		}
		byteCount += info.Size()
	}
	return len(manifest.Frames), byteCount, nil
}

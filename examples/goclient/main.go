// Command goclient saves a short frame sequence, publishes its manifest and reads
// the frames back, all without a mount.
//
//	go run ./examples/goclient -config DIR/shotfs.yaml -site lon /shows/demo/sh010
package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"path"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/client"
)

const (
	firstFrame = 1001
	frameCount = 8
	frameSize  = 1 << 20
)

func main() {
	var options client.Options
	flag.StringVar(&options.ConfigPath, "config", "", "cluster configuration (default $SHOTFS_CONFIG)")
	flag.StringVar(&options.Site, "site", "", "site to connect to")
	flag.Parse()
	if flag.NArg() != 1 {
		log.Fatal("usage: goclient [-config FILE] -site SITE DIRECTORY")
	}
	if err := publishShot(context.Background(), options, flag.Arg(0)); err != nil {
		log.Fatal(err)
	}
}

func publishShot(ctx context.Context, options client.Options, directory string) error {
	studio, err := client.Connect(ctx, options)
	if err != nil {
		return err
	}
	defer studio.Close()
	if err := studio.MkdirAll(ctx, directory, 0o755); err != nil {
		return err
	}
	frames, err := saveFrames(ctx, studio, directory)
	if err != nil {
		return err
	}
	manifest, err := json.Marshal(map[string][]string{"frames": frames})
	if err != nil {
		return err
	}
	if err := studio.Publish(ctx, path.Join(directory, "manifest.json"), manifest); err != nil {
		return err
	}
	for _, frame := range frames {
		pixels, err := studio.ReadFile(ctx, path.Join(directory, frame))
		if err != nil {
			return err
		}
		fmt.Printf("%s: %d bytes\n", frame, len(pixels))
	}
	return nil
}

// saveFrames saves concurrently, because each save waits for a second site.
func saveFrames(ctx context.Context, studio *client.Client, directory string) (frames []string, err error) {
	saves, ctx := errgroup.WithContext(ctx)
	for index := range frameCount {
		name := fmt.Sprintf("beauty.%04d.exr", firstFrame+index)
		frames = append(frames, name)
		saves.Go(func() error {
			pixels := make([]byte, frameSize)
			_, _ = rand.Read(pixels) // It never returns an error.
			return studio.WriteFile(ctx, path.Join(directory, name), pixels, 0o644)
		})
	}
	return frames, saves.Wait()
}

package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/client"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devtools/bench/studio"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
)

// The tree of the churn workload. The rule matches churnMatchedDirectory.
const (
	churnDirectory        = "/churn"
	churnMatchedDirectory = "matched"
	churnBulkDirectory    = churnMatchedDirectory + "/bulk"
	churnHotDirectory     = churnMatchedDirectory + "/hot"

	churnFileSize             = 256
	churnDirectorySize        = 1000
	churnHotFileCount         = 64
	churnMovingDirectoryCount = 8
	churnMovingDirectorySize  = 20

	churnWriterCount         = 4096
	churnWritersPerDirectory = 125
)

func getMovingDirectoryName(index int) string {
	return fmt.Sprint("moving-", index%churnMovingDirectoryCount)
}

// loadFiles gives every meta node and volume the state that saving a studio's tree would have left.
// It must precede the first policy, whose residency rule would refuse the rename.
func (r *churnRun) loadFiles(ctx context.Context, offSite core.SiteID) error {
	r.reportProgress(0, "loading")
	tree := studio.NewImportedTree(uint64(r.options.FileCount), churnFileSize, r.meta.Site(), offSite)
	loader := treeLoader{target: r.target, cluster: r.target.DevCluster, tree: tree, meta: r.meta}
	if err := loader.loadMetaNodes(ctx); err != nil {
		return err
	}
	directory := peers.NewDirectory(r.endpoint, r.meta.Site())
	defer directory.Close()
	if err := errors.Join(loader.loadVolumes(ctx, directory), loader.startCluster(ctx)); err != nil {
		return err
	}
	site := r.target.Sites[0]
	if err := os.MkdirAll(site.GetPath(0, r.getPath(churnMatchedDirectory)), directoryMode); err != nil {
		return err
	}
	return os.Rename(site.GetPath(0, studio.RootName), site.GetPath(0, r.getPath(churnBulkDirectory)))
}

// createFiles creates the files that do not exist yet. It uses the Go client, which sustains more concurrent saves than one mount.
func (r *churnRun) createFiles(ctx context.Context) (err error) {
	writer, err := client.Connect(ctx, client.Options{ConfigPath: r.configPath, Site: r.target.Sites[0].Name})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, writer.Close()) }()
	if err := errors.Join(writer.MkdirAll(ctx, r.getPath(churnHotDirectory), directoryMode), writer.MkdirAll(ctx, r.getPath(churnBulkDirectory), directoryMode)); err != nil {
		return err
	}
	directories, ctx := errgroup.WithContext(ctx)
	directories.SetLimit(churnWriterCount / churnWritersPerDirectory)
	for index := range churnMovingDirectoryCount {
		name := getMovingDirectoryName(index)
		if _, err := writer.Stat(ctx, r.getPath(churnMatchedDirectory, name)); err != nil {
			directories.Go(func() error { return r.fillDirectory(ctx, writer, r.getPath(name), churnMovingDirectorySize) })
		}
	}
	for first := 0; first < r.options.FileCount && !r.options.BulkLoad && ctx.Err() == nil; first += churnDirectorySize {
		directories.Go(func() error {
			return r.fillDirectory(ctx, writer, r.getPath(churnBulkDirectory, fmt.Sprint(first)), min(churnDirectorySize, r.options.FileCount-first))
		})
		r.reportProgress(first, "creating")
	}
	return directories.Wait()
}

func (r *churnRun) fillDirectory(ctx context.Context, writer *client.Client, directory string, fileCount int) error {
	if err := writer.MkdirAll(ctx, directory, directoryMode); err != nil {
		return err
	}
	entries, err := writer.ReadDir(ctx, directory)
	if err != nil || len(entries) >= fileCount {
		return err
	}
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(churnWritersPerDirectory)
	for index := range fileCount {
		writers.Go(func() error {
			content := make([]byte, churnFileSize)
			_, _ = rand.Read(content) // It cannot fail.
			return writer.WriteFile(ctx, fmt.Sprintf("%s/%d.exr", directory, index), content, fileMode)
		})
	}
	return writers.Wait()
}

package collector

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	lostFilePageSize = 256
	// lostFileRescanInterval covers files whose owner changed during a scan.
	lostFileRescanInterval = 10 * time.Minute
)

// lostFile was saved under `durability: site`, and a chunk of it was only at a site that is now retired.
type lostFile struct {
	versionID uint64
	links     []*pb.Link
	paths     []string
}

// watchRetirements removes lost files at once after a retirement, and periodically from then on.
func (c *Collector) watchRetirements(ctx context.Context) error {
	var scannedCount int
	var scanTime time.Time
	return repeatPass(ctx, func(ctx context.Context) error {
		var retiredCount int
		err := c.options.View(func(view *namespace.View) error {
			status, err := view.GetStatus()
			retiredCount = len(slices.DeleteFunc(status.Sites, func(site *pb.SiteInfo) bool { return !site.GetRetired() }))
			return err
		})
		if err != nil || retiredCount == 0 || (retiredCount == scannedCount && time.Since(scanTime) < lostFileRescanInterval) {
			return err
		}
		scannedCount, scanTime = retiredCount, time.Now()
		return c.removeLostFiles(ctx)
	})
}

// removeLostFiles unlinks the lost files that this site owns. Their earlier versions stay retained.
func (c *Collector) removeLostFiles(ctx context.Context) error {
	for after := core.InodeID(0); ; {
		var page []core.InodeID
		var files []lostFile
		err := c.options.View(func(view *namespace.View) (err error) {
			page, err = view.ListUnprotectedInodes(after, lostFilePageSize)
			if err == nil {
				files, err = c.selectLostFiles(view, page)
			}
			return err
		})
		for _, file := range files {
			if err := c.removeLostFile(ctx, file); err != nil {
				return err
			}
		}
		if err != nil || len(page) < lostFilePageSize {
			return err
		}
		after = page[len(page)-1]
	}
}

func (c *Collector) selectLostFiles(view *namespace.View, ids []core.InodeID) ([]lostFile, error) {
	var files []lostFile
	for _, id := range ids {
		inode, err := view.GetInode(id, true)
		if err != nil {
			return nil, err
		}
		isLost := slices.ContainsFunc(inode.GetVersion().GetChunks(), func(chunk *pb.Chunk) bool { return chunk.GetLocations() == 0 })
		if !isLost || core.SiteID(inode.GetOwnerSite()) != c.site {
			continue
		}
		file := lostFile{versionID: inode.GetVersion().GetId()}
		file.links, err = view.ListLinks(id)
		if err != nil {
			return nil, err
		}
		file.paths, err = view.GetPaths(id)
		if err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	return files, nil
}

// removeLostFile is conditional on the version, so that it never removes a re-render.
func (c *Collector) removeLostFile(ctx context.Context, file lostFile) error {
	for index, link := range file.links {
		removal := &pb.RemoveEntry{Link: link, ExpectedVersionId: file.versionID}
		_, err := c.options.Submit(ctx, &pb.Mutation{Operation: &pb.Mutation_RemoveEntry{RemoveEntry: removal}})
		if err == nil {
			slog.Warn("removed a file with site durability whose site was retired", "path", file.paths[index])
			removedLostFiles.Inc()
		} else if kind := core.GetKind(err); kind != core.KindConflict && kind != core.KindNotFound {
			return err
		}
	}
	return nil
}

package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"path"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/client"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// The tree of the churn workload. The rule matches churnMatchedDirectory.
const (
	churnMatchedDirectory = "matched"
	churnBulkDirectory    = churnMatchedDirectory + "/bulk"
	churnHotDirectory     = churnMatchedDirectory + "/hot"

	churnFileSize             = 256
	churnDirectorySize        = 1000
	churnHotFileCount         = 64
	churnMovingDirectoryCount = 8
	churnMovingDirectorySize  = 20

	churnWriterCount  = 512
	churnScanInterval = 200 * time.Millisecond
)

func getMovingDirectoryName(index int) string {
	return fmt.Sprint("moving-", index%churnMovingDirectoryCount)
}

// createFiles uses the Go client, which sustains more concurrent saves than one mount.
func (r *churnRun) createFiles(ctx context.Context) (err error) {
	writer, err := client.Connect(ctx, client.Options{ConfigPath: r.cluster.ConfigPath(), Site: r.target.Sites[0].Name})
	if err != nil {
		return err
	}
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(churnWriterCount)
	createdCount := 0
	createDirectory := func(directory string, fileCount int) error {
		if err := writer.MkdirAll(ctx, directory, directoryMode); err != nil {
			return err
		}
		for index := range fileCount {
			createdCount++
			content, _ := io.ReadAll(contentHeader{RunID: r.id, FileID: uint64(createdCount), Size: churnFileSize}.newReader()) // It cannot fail.
			writers.Go(func() error {
				return writer.WriteFile(ctx, fmt.Sprintf("%s/%d.exr", directory, index), content, fileMode)
			})
		}
		r.reportProgress(createdCount, "creating")
		return nil
	}
	err = createDirectory(r.getPath(churnHotDirectory), 0)
	for first := 0; first < r.options.FileCount && err == nil; first += churnDirectorySize {
		err = createDirectory(r.getPath(churnBulkDirectory, fmt.Sprint(first)), min(churnDirectorySize, r.options.FileCount-first))
	}
	for index := 0; index < churnMovingDirectoryCount && err == nil; index++ {
		err = createDirectory(r.getPath(getMovingDirectoryName(index)), churnMovingDirectorySize)
	}
	return errors.Join(writers.Wait(), err, writer.Close())
}

// alignmentScan reads the namespace like any client, and shares no code with placement.
type alignmentScan struct {
	*churnRun
	phase                         churnPhase
	alignedCount, misalignedCount int
	misalignedPath                string
}

// waitForAlignment scans a tree until it is aligned. It fails if a version is ever in
// fewer than two failure domains, or if no file becomes aligned for two timeouts.
func (r *churnRun) waitForAlignment(ctx context.Context, directory string, phase churnPhase) error {
	root, err := r.meta.ResolvePath(ctx, directory, false)
	lowestCount, progressTime := math.MaxInt, time.Now()
	for err == nil {
		scan, startTime := alignmentScan{churnRun: r, phase: phase}, time.Now()
		if err := scan.scanDirectory(ctx, directory, root.Inode); err != nil || scan.misalignedCount == 0 {
			return err
		}
		r.reportProgress(scan.alignedCount, phase.name)
		if scan.misalignedCount < lowestCount {
			lowestCount, progressTime = scan.misalignedCount, time.Now()
		} else if startTime.Sub(progressTime) > 2*r.options.Load.Timeout {
			return fmt.Errorf("%d files stay misaligned, such as %s", scan.misalignedCount, scan.misalignedPath)
		}
		err = core.Sleep(ctx, max(churnScanInterval, time.Since(startTime)))
	}
	return err
}

func (s *alignmentScan) scanDirectory(ctx context.Context, directoryPath string, directory *pb.Inode) error {
	required := core.NewLocationSet(s.meta.Site().Location())
	if core.IsWithin(directoryPath, s.getPath(churnMatchedDirectory)) {
		required = s.phase.required
	}
	for entry, err := range s.meta.ListAll(ctx, core.InodeID(directory.GetId()), false) {
		entryPath := path.Join(directoryPath, string(entry.GetName()))
		if entry.GetInode().GetType() == pb.FileType_FILE_TYPE_DIRECTORY {
			err = s.scanDirectory(ctx, entryPath, entry.GetInode())
		}
		if err != nil {
			return err
		}
		for _, chunk := range entry.GetInode().GetVersion().GetChunks() {
			switch locations := core.LocationSet(chunk.GetLocations()); {
			case !locations.SurvivesSiteLoss():
				return fmt.Errorf("%s is in fewer than two failure domains: locations %b", entryPath, locations)
			case locations&required == required && locations.Len() == 2 && !locations.Contains(core.LocationInline):
				s.alignedCount++
			default:
				s.misalignedCount, s.misalignedPath = s.misalignedCount+1, entryPath
			}
		}
	}
	return nil
}

package bench

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta"
)

const tableEvictionInterval = 500 * time.Millisecond

// setMemoryLimit takes effect when the meta nodes restart.
func (r *namespaceRun) setMemoryLimit() error {
	if r.options.MemoryLimit == 0 {
		return nil
	}
	return r.cluster.UpdateConfig(func(draft *config.Cluster) {
		for _, site := range draft.Sites {
			for index := range site.Nodes {
				if site.Nodes[index].Role == config.RoleMeta {
					site.Nodes[index].MemoryLimit = r.options.MemoryLimit
				}
			}
		}
	})
}

// startEvictingTables drops the pages of the loaded tables until stop is called. They are the files of one meta node that the others share.
func (r *namespaceRun) startEvictingTables(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	directory := meta.GetRaftDirectory(r.cluster.Config().ListNodes(r.site.ID, config.RoleMeta)[0])
	var evictor sync.WaitGroup
	evictor.Go(func() {
		core.RunPeriodically(ctx, tableEvictionInterval, func() { _ = filepath.WalkDir(directory, evictSharedFile) })
	})
	return func() {
		cancel()
		evictor.Wait()
	}
}

// evictSharedFile returns no error, because a compaction may delete any file meanwhile.
func evictSharedFile(path string, _ fs.DirEntry, _ error) error {
	if file, err := os.Open(path); err == nil {
		var status syscall.Stat_t
		if syscall.Fstat(int(file.Fd()), &status) == nil && status.Mode&syscall.S_IFMT == syscall.S_IFREG && status.Nlink > 1 {
			_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
		}
		_ = file.Close() // It was only read.
	}
	return nil
}

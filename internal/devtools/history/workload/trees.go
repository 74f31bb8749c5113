package workload

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/shotfs/internal/devtools/history"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A tree of `shotfs stage` is recorded like a file that is saved once. All its files have that version,
// and a reader that finds only some of them has found corrupt content.

const (
	treePrefix = "tree-"
	// treePeriod is the least interval between a host's trees.
	treePeriod = 4 * time.Second
	// One of abortedTreeInterval trees is discarded instead of committed.
	abortedTreeInterval = 4
	treeLinkName        = "link"
)

var treeSizeByName = map[string]int{tokenFileName: inlineSize, "frames/1": uncodedSize, "frames/2": uncodedSize}

func newTreeOperation(kind history.Kind, host, period int) history.Operation {
	return newOperation(kind, host, framesDirectory, fmt.Sprint(treePrefix, period))
}

func isTree(operationPath string) bool {
	return strings.HasPrefix(path.Base(operationPath), treePrefix)
}

// saveTree stages the tree of the next period, once that starts.
func (c *client) saveTree(ctx context.Context) {
	period, err := c.waitForPeriod(ctx, treePeriod)
	if err != nil {
		return
	}
	save := newTreeOperation(history.KindSave, c.index, period)
	if rand.N(abortedTreeInterval) == 0 {
		save.Kind = history.KindKilledSave
	}
	save.Version = c.newVersion()
	c.recordOperation(save, stageTree)
}

func stageTree(c call) error {
	ctx := context.Background()
	stage, err := mountcontrol.StartStage(ctx, c.getPath(), 0)
	if err != nil {
		return err
	}
	defer stage.Close()
	c.beginCall()
	if err := writeTree(c); err != nil {
		return err
	}
	if c.Kind == history.KindKilledSave {
		return errKilled // As at the death of its process, the descriptor closes without a commit.
	}
	c.beginSave()
	return stage.Commit(ctx, func(*pb.JobProgress) {})
}

func writeTree(c call) error {
	for name, size := range treeSizeByName {
		filePath := filepath.Join(c.getPath(), name)
		if err := os.MkdirAll(filepath.Dir(filePath), 0o755); err != nil {
			return err
		}
		if err := os.WriteFile(filePath, content{Version: c.Version, Size: size}.encode(), 0o644); err != nil {
			return err
		}
	}
	return os.Link(filepath.Join(c.getPath(), tokenFileName), filepath.Join(c.getPath(), treeLinkName))
}

// readRecentTree reads a tree that another client may be committing. The host's own mount would show it before that.
func (c *client) readRecentTree() {
	period, _ := c.getPeriod(treePeriod)
	if host := c.chooseHost(); host != c.index {
		c.recordOperation(newTreeOperation(history.KindRead, host, max(period-rand.N(3), 1)), readStagedTree)
	}
}

func readStagedTree(c call) error {
	if _, err := os.Stat(c.getPath()); err != nil {
		return err
	}
	for _, name := range append(slices.Collect(maps.Keys(treeSizeByName)), treeLinkName) {
		c.beginCall()
		data, err := os.ReadFile(filepath.Join(c.getPath(), name))
		if errors.Is(err, fs.ErrNotExist) {
			if _, err := os.Stat(c.getPath()); err != nil { // A restore of the site has undone the commit.
				return err
			}
			return fmt.Errorf("%w: the tree lacks %s", errCorrupt, name)
		} else if err != nil {
			return err
		}
		decoded, err := decodeContent(data)
		if err != nil {
			return err
		}
		if !c.Version.IsZero() && decoded.Version != c.Version {
			return fmt.Errorf("%w: %s has %v, and the rest of the tree %v", errCorrupt, name, decoded.Version, c.Version)
		}
		c.Version = decoded.Version
	}
	return nil
}

package inputlist

import (
	"context"
	"errors"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/meta/placement/inputs"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/proto/pb"
)

// aliasTable finds the prefixes at which local paths enter the mounts of one cluster.
type aliasTable struct {
	mount   *mountcontrol.Path // The first alias.
	aliases []*pb.PathAlias
	// outcomeByPrefix has nil for an alias, and inputs.ErrOutsideMounts for a prefix that may lead to one.
	outcomeByPrefix map[string]error
}

// addPath gives an absolute path an alias, or returns the reason why it has none.
func (t *aliasTable) addPath(ctx context.Context, localPath string) error {
	for prefix := range inputs.IteratePrefixes(localPath) {
		outcome, isKnown := t.outcomeByPrefix[prefix]
		if !isKnown {
			outcome = t.addAlias(ctx, prefix)
			t.outcomeByPrefix[prefix] = outcome
		}
		if !errors.Is(outcome, inputs.ErrOutsideMounts) {
			return outcome
		}
	}
	return inputs.ErrOutsideMounts
}

func (t *aliasTable) addAlias(ctx context.Context, prefix string) error {
	var status unix.Statfs_t
	if err := unix.Statfs(prefix, &status); err != nil {
		return err
	}
	if status.Type != unix.FUSE_SUPER_MAGIC || mountcontrol.IsOutsideMounts(ctx, prefix) {
		return inputs.ErrOutsideMounts
	}
	located, err := mountcontrol.Locate(ctx, prefix)
	if err != nil {
		return err
	}
	if t.mount == nil {
		t.mount = located
	} else if located.ConfigPath != t.mount.ConfigPath {
		return inputs.ErrOutsideMounts
	}
	t.aliases = append(t.aliases, &pb.PathAlias{LocalPath: []byte(prefix), NamespacePath: []byte(located.NamespacePath)})
	return nil
}

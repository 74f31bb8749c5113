package volume

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// stampBackup is a copy of the volume's stamp in its state directory. Without it, a rollback of every data disk equals a
// power loss, after which the site serves. A start with those disks unmounted equals their loss: the site would recover
// from its peers, and emit other records at the positions of the saves that no other location has.
type stampBackup struct {
	path     string
	problem  atomic.Pointer[string] // See pb.VolumeStatus.StampBackupError.
	logLimit rate.Sometimes
}

func newStampBackup(stateDirectory string) *stampBackup {
	return &stampBackup{path: filepath.Join(stateDirectory, filepath.Base(stampFilePath)), logLimit: rate.Sometimes{Interval: time.Minute}}
}

// readIfNewer returns the backup if it is of clusterID and site, and diskStamp is that of an empty or an older disk. Otherwise it returns nil.
func (b *stampBackup) readIfNewer(diskStamp *pb.StoreStamp, clusterID []byte, site core.SiteID) *pb.StoreStamp {
	encoded, err := os.ReadFile(b.path)
	var backup *pb.StoreStamp
	if err == nil {
		backup, err = decodeStamp(b.path, encoded)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("ignoring the backup of the stamp", "error", err)
	}
	if core.SiteID(backup.GetSite()) != site || !bytes.Equal(backup.GetClusterId(), clusterID) {
		return nil
	}
	// Without saves to protect, empty disks recover from the peers or start a new cluster.
	if proto.Size(diskStamp) == 0 && mayHaveUnreplicatedSaves(backup) || isEarlierStamp(diskStamp, backup) {
		return backup
	}
	return nil
}

func mayHaveUnreplicatedSaves(stamp *pb.StoreStamp) bool {
	return stamp.GetOffline() || stamp.GetUnreplicatedSaves()
}

// isEarlierStamp reports whether other continues stamp. A later epoch may lack unreplicated saves, of which stamp is then the only evidence.
func isEarlierStamp(stamp, other *pb.StoreStamp) bool {
	isShared := func(id []byte) bool {
		return slices.ContainsFunc(other.StreamIds, func(otherID []byte) bool { return bytes.Equal(id, otherID) })
	}
	precedesStreams := len(stamp.StreamIds) == 0 && bytes.Equal(stamp.ClusterId, other.ClusterId)
	if stamp.Site != other.Site || !precedesStreams && !slices.ContainsFunc(stamp.StreamIds, isShared) {
		return false
	}
	return stamp.Epoch < other.Epoch && !stamp.UnreplicatedSaves || stamp.Epoch == other.Epoch && !core.Vector(stamp.AppliedVector).Covers(other.AppliedVector)
}

// update returns no error, because the stamp on the data disk must advance regardless.
func (b *stampBackup) update(stamp *pb.StoreStamp) {
	if len(stamp.GetClusterId()) == 0 { // readIfNewer ignores a stamp from below cluster version 4.
		return
	}
	err := os.MkdirAll(filepath.Dir(b.path), 0o700)
	if err == nil {
		err = writeStampFile(b.path, stamp)
	}
	var problem string
	if err != nil {
		b.logLimit.Do(func() { slog.Error("cannot update the backup of the stamp", "path", b.path, "error", err) })
		if mayHaveUnreplicatedSaves(stamp) {
			problem = strings.ToValidUTF8(err.Error(), "?")
		}
	}
	b.problem.Store(&problem)
}

func (b *stampBackup) getProblem() string { return *cmp.Or(b.problem.Load(), new("")) }

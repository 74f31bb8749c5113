package volume

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// stampBackup is a copy of the volume's stamp in its state directory, which exists while the site may have saves that
// no other location has. Without it, a start with every data disk unmounted equals the loss of those disks. The
// site would recover from its peers, and emit other records at the positions of those saves.
type stampBackup struct {
	path     string
	mayExist bool
	logLimit rate.Sometimes
}

func newStampBackup(stateDirectory string) *stampBackup {
	return &stampBackup{path: filepath.Join(stateDirectory, filepath.Base(stampFilePath)), mayExist: true, logLimit: rate.Sometimes{Interval: time.Minute}}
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
	isOwn := func(stamp *pb.StoreStamp) bool {
		return core.SiteID(stamp.GetSite()) == site && bytes.Equal(stamp.GetClusterId(), clusterID)
	}
	if isOwn(backup) && (proto.Size(diskStamp) == 0 || isOwn(diskStamp) && isEarlierStamp(diskStamp, backup)) {
		return backup
	}
	return nil
}

func isEarlierStamp(stamp, other *pb.StoreStamp) bool {
	return stamp.Epoch < other.Epoch || stamp.Epoch == other.Epoch && !core.Vector(stamp.AppliedVector).Covers(other.AppliedVector)
}

// update only logs a failure, because the stamp on the data disk must advance regardless.
func (b *stampBackup) update(stamp *pb.StoreStamp) {
	var err error
	if stamp.GetOffline() || stamp.GetUnreplicatedSaves() {
		b.mayExist, err = true, writeStampFile(b.path, stamp)
	} else if b.mayExist {
		if err = os.Remove(b.path); err == nil || errors.Is(err, fs.ErrNotExist) {
			b.mayExist, err = false, nil
		}
	}
	if err != nil {
		b.logLimit.Do(func() { slog.Error("cannot update the backup of the stamp", "path", b.path, "error", err) })
	}
}

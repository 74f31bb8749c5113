package meta

import (
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// versionGate keeps the versions of namespace.View.IsVersionHidden from clients. It is safe for concurrent use.
type versionGate struct {
	firstRefusal atomic.Pointer[versionRefusal]
}

// versionRefusal starts the outage from which clients count their timeouts, so that only the first calls wait.
type versionRefusal struct {
	exclusionID uint64
	time        time.Time
}

// checkAnswer fails if the answer to query has a version that site must not show yet.
func (g *versionGate) checkAnswer(view *namespace.View, site core.SiteID, query *pb.Query, answer *pb.Answer) error {
	if query.GetAttributesOnly() && query.GetOmitChunks() {
		return nil
	}
	exclusionID, err := view.GetExclusionID(site)
	if err != nil || exclusionID == 0 {
		return err
	}
	checkVersion := func(inode uint64, version *pb.Version) error {
		if isHidden, err := view.IsVersionHidden(site, core.InodeID(inode), version.GetNumber()); err != nil || !isHidden {
			return err
		}
		return core.NewOutageError(g.measureOutage(exclusionID), "the file was written while this site was cut off, and is readable once the site has caught up")
	}
	for _, version := range answer.GetVersions() {
		if err := checkVersion(query.GetListVersions(), version); err != nil {
			return err
		}
	}
	// Reflection finds the inodes of every type of answer, a future one too.
	return protorange.Range(answer.ProtoReflect(), func(values protopath.Values) error {
		if message, isMessage := values.Index(-1).Value.Interface().(protoreflect.Message); isMessage {
			if inode, _ := message.Interface().(*pb.Inode); inode.GetVersion() != nil {
				return checkVersion(inode.GetId(), inode.GetVersion())
			}
		}
		return nil
	})
}

// measureOutage returns a positive duration.
func (g *versionGate) measureOutage(exclusionID uint64) time.Duration {
	first := g.firstRefusal.Load()
	if first == nil || first.exclusionID != exclusionID {
		first = &versionRefusal{exclusionID, time.Now()}
		g.firstRefusal.Store(first)
	}
	return max(time.Since(first.time), 1)
}

package placement

import (
	"context"
	"maps"
	"path"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// auditDelay is how long a volume may be silent before an audit refetches the chunks that only it has.
	auditDelay = 5 * time.Second
	// auditProbeTimeout bounds the wait of a status request for a silent volume.
	auditProbeTimeout = time.Second
)

// storageIdentity changes with each event after which the site may lack listed copies. Volumes restore a copy only
// from another, and a chunk may already have been short of copies, so a change of a single volume needs an audit.
type storageIdentity struct {
	incarnations   map[string]uint64 // By volume. Zero for a silent one.
	recoveryMarker uint64
}

func (r *reconciler) readStorageIdentity(volumes []volumeclient.NodeStatus) (identity storageIdentity, err error) {
	identity.incarnations = map[string]uint64{}
	for _, volume := range volumes {
		identity.incarnations[volume.Node] = volume.Status.GetIncarnation()
	}
	identity.recoveryMarker, err = namespace.ReadView(r.options.View, (*namespace.View).GetRecoveryMarker)
	return identity, err
}

// compareWithAudited compares identity with the one for which the last audit was scheduled.
func (r *reconciler) compareWithAudited(identity storageIdentity) (isChanged, hasNewSilence bool) {
	r.store.accessCheckpoint(func(checkpoint *pb.PlacementCheckpoint) {
		isChanged = checkpoint.GetRecoveryMarker() != identity.recoveryMarker || !maps.Equal(checkpoint.GetVolumeIncarnations(), identity.incarnations)
		for name, incarnation := range identity.incarnations {
			audited, isKnown := checkpoint.GetVolumeIncarnations()[name]
			hasNewSilence = hasNewSilence || incarnation == 0 && (audited != 0 || !isKnown)
		}
	})
	return isChanged, hasNewSilence
}

// auditScheduler belongs to watchTopology.
type auditScheduler struct {
	*reconciler
	unchangedTime time.Time // When no audit was last found to be due.
}

func (s *auditScheduler) scheduleDueAudits(volumes []volumeclient.NodeStatus) error {
	s.schedulePeriodicAudit()
	identity, err := s.readStorageIdentity(volumes)
	isChanged, hasNewSilence := s.compareWithAudited(identity)
	if err != nil || hasNewSilence && time.Since(s.unchangedTime) < auditDelay {
		return err
	}
	s.unchangedTime = time.Now()
	if isChanged {
		s.endBackoffs()
		s.store.scheduleTask(tableAudit, 0, includeDeleted(newTreeTask(core.RootInode, nil)))
		s.store.accessCheckpoint(func(checkpoint *pb.PlacementCheckpoint) {
			checkpoint.VolumeIncarnations, checkpoint.RecoveryMarker = identity.incarnations, identity.recoveryMarker
		})
	}
	return nil
}

// schedulePeriodicAudit schedules the audit of each audit_interval, which also checks the bucket.
func (r *reconciler) schedulePeriodicAudit() {
	now := time.Now().UnixNano()
	var auditTime int64
	r.store.accessCheckpoint(func(checkpoint *pb.PlacementCheckpoint) { auditTime = checkpoint.GetAuditTime() })
	if now-auditTime <= int64(r.options.Endpoint.Config().AuditInterval) {
		return
	}
	task := includeDeleted(newTreeTask(core.RootInode, nil))
	task.CheckBucket, task.VerifyBucket = true, auditTime != 0 // A start on new meta disks downloads nothing.
	r.store.scheduleTask(tablePeriodicAudit, roundDueTime(now+int64(auditDelay), now), task)
	r.store.accessCheckpoint(func(checkpoint *pb.PlacementCheckpoint) { checkpoint.AuditTime = now })
}

// probeVolumes serves a status request, because a volume may have been replaced since watchTopology last asked.
func (r *reconciler) probeVolumes(ctx context.Context) []volumeclient.NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, auditProbeTimeout)
	defer cancel()
	return r.volumes.GetStatus(ctx)
}

// isAuditPending reports whether the site may lack a listed copy in the tree at treePath.
func (r *reconciler) isAuditPending(ctx context.Context, volumes []volumeclient.NodeStatus, treePath string) (bool, error) {
	identity, err := r.readStorageIdentity(volumes)
	if isChanged, _ := r.compareWithAudited(identity); isChanged || err != nil {
		return true, err
	}
	// A pass misses a task that starts and fails while it reads. The second finds the retry of that task.
	for range 2 {
		if exists, err := r.hasAuditTask(ctx, treePath); exists || err != nil {
			return true, err
		}
	}
	return false, nil
}

// hasAuditTask reports whether a stored or running task of tableAudit may cover a file in the tree at treePath.
func (r *reconciler) hasAuditTask(ctx context.Context, treePath string) (bool, error) {
	if err := r.store.waitForFlush(ctx); err != nil {
		return true, err
	}
	values, err := r.listLocalValues(tableAudit.getPrefix(), "", taskPageSize)
	if err != nil || len(values) == taskPageSize {
		return true, err
	}
	tasks := []*pb.PlacementTask{r.store.getActiveTask(tableAudit)}
	for _, value := range values {
		task, err := decodeTask(value)
		if err != nil {
			return true, err
		}
		tasks = append(tasks, task)
	}
	for _, task := range tasks {
		if isAffected, err := r.affectsTree(ctx, task, treePath); isAffected || err != nil {
			return true, err
		}
	}
	return false, nil
}

// affectsTree is hasAuditTask for one task, which may be nil.
func (r *reconciler) affectsTree(ctx context.Context, task *pb.PlacementTask, treePath string) (bool, error) {
	if len(task.GetStack()) == 0 || task.GetRecursive() {
		return task.GetRecursive(), nil
	}
	directory, err := r.loadFile(core.InodeID(task.GetStack()[0].GetInode()))
	if directory == nil || err != nil {
		return false, err
	}
	if isWithin := core.IsWithin(directory.path, treePath); isWithin || directory.path != path.Dir(treePath) {
		return isWithin, nil
	}
	// The task may be due to another entry of the directory.
	id, err := r.resolvePath(treePath)
	if id == 0 || err != nil {
		return false, err
	}
	entry, err := r.loadFile(id)
	if entry == nil || err != nil {
		return false, err
	}
	copies, _ := r.listAuditedCopies(task, entry)
	lostCopies, err := r.findLostCopies(ctx, copies, false)
	return len(lostCopies) > 0, err
}

package placement

import (
	"context"
	"maps"
	"math/bits"
	"path"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tallowmere/shotfs/internal/config"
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
	// maxAuditDownloadSize bounds the bytes of the objects that one periodic audit verifies.
	maxAuditDownloadSize = 1 << 40
)

var scheduledAudits = promauto.NewCounter(prometheus.CounterOpts{
	Name: "shotfs_placement_audits_total", Help: "Audits of the whole namespace that a change of the site's volumes or a recovery has scheduled.",
})

func (r *reconciler) readStorageIdentity(volumes []volumeclient.NodeStatus) (identity storageIdentity, err error) {
	identity = storageIdentity{volumes: volumes, machineByNode: getMachines(r.options.Endpoint.Config().ListNodes(r.site, config.RoleVolume))}
	identity.recoveryMarker, err = namespace.ReadView(r.options.View, (*namespace.View).GetRecoveryMarker)
	return identity, err
}

// compareWithAudited compares identity with the last one that was audited or needed no audit.
func (r *reconciler) compareWithAudited(identity storageIdentity) (needsAudit, hasNewSilence bool) {
	r.store.accessCheckpoint(func(checkpoint *pb.PlacementCheckpoint) {
		needsAudit, _ = identity.compareWith(checkpoint)
		hasNewSilence = identity.hasNewSilence(checkpoint)
	})
	return needsAudit, hasNewSilence
}

// getSilenceDuration returns for how long the polls of the volumes have found storageIdentity.hasNewSilence.
func (r *reconciler) getSilenceDuration() time.Duration {
	if startTime := r.silenceStartTime.Load(); startTime != nil {
		return time.Since(*startTime)
	}
	return 0
}

// auditScheduler belongs to watchTopology.
type auditScheduler struct {
	*reconciler
	unchangedTime time.Time // When no audit was last found to be due.
}

func (s *auditScheduler) scheduleDueAudits(volumes []volumeclient.NodeStatus) error {
	s.schedulePeriodicAudit(volumes)
	identity, err := s.readStorageIdentity(volumes)
	identity.isSilenceLong = s.getSilenceDuration() > time.Duration(s.options.Endpoint.Config().RepairDelay)
	needsAudit, hasNewSilence := s.compareWithAudited(identity)
	if !hasNewSilence {
		s.silenceStartTime.Store(nil)
	} else {
		s.silenceStartTime.CompareAndSwap(nil, new(time.Now()))
	}
	if err != nil || needsAudit && hasNewSilence && time.Since(s.unchangedTime) < auditDelay {
		return err
	}
	s.unchangedTime = time.Now()
	if needsAudit {
		s.endBackoffs()
		scheduledAudits.Inc()
		s.store.scheduleTask(tableAudit, 0, includeDeleted(newTreeTask(core.RootInode, nil)))
	}
	var hasRestart bool
	s.store.accessCheckpoint(func(checkpoint *pb.PlacementCheckpoint) {
		previous := checkpoint.GetVolumeIncarnations()
		identity.recordIn(checkpoint)
		hasRestart = !maps.Equal(previous, checkpoint.GetVolumeIncarnations())
	})
	if hasRestart && !needsAudit {
		s.endBackoffs()
	}
	return nil
}

// schedulePeriodicAudit schedules the audit of each audit_interval, which also checks the bucket.
func (r *reconciler) schedulePeriodicAudit(volumes []volumeclient.NodeStatus) {
	now := time.Now().UnixNano()
	var auditTime int64
	r.store.accessCheckpoint(func(checkpoint *pb.PlacementCheckpoint) { auditTime = checkpoint.GetAuditTime() })
	if now-auditTime <= int64(r.options.Endpoint.Config().AuditInterval) {
		return
	}
	task := includeDeleted(newTreeTask(core.RootInode, nil))
	task.CheckBucket, task.VerifyBucket = true, auditTime != 0 // A start on new meta disks downloads nothing.
	task.SampleBitCount, task.SampleIndex = getSampleBitCount(volumes, r.countArchivedBytes()), uint32(now/int64(r.options.Endpoint.Config().AuditInterval))
	r.store.scheduleTask(tablePeriodicAudit, roundDueTime(now+int64(auditDelay), now), task)
	r.store.accessCheckpoint(func(checkpoint *pb.PlacementCheckpoint) { checkpoint.AuditTime = now })
}

// getSampleBitCount returns the pb.PlacementTask.SampleBitCount under which a site downloads at most maxAuditDownloadSize.
// A site audits the objects of chunks that it holds, so its stored bytes bound theirs, unless their holder is lost.
// It also audits a share of the archived ones, which a residency rule can make all of archivedBytes.
func getSampleBitCount(volumes []volumeclient.NodeStatus, archivedBytes uint64) uint32 {
	storedBytes := archivedBytes
	for _, volume := range volumes {
		storedBytes += volume.Status.GetStoredBytes()
	}
	return uint32(bits.Len64(storedBytes / maxAuditDownloadSize))
}

// probeVolumes serves a status request, because a volume may have been replaced since watchTopology last asked.
func (r *reconciler) probeVolumes(ctx context.Context) []volumeclient.NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, auditProbeTimeout)
	defer cancel()
	return r.volumes.GetStatus(ctx)
}

// isRefillPending is volumeclient.IsRefillPending, and stays true after a restart until a poll has recorded the end of the refill.
// An operator restarts the next machine once nothing is pending, which would otherwise start an audit.
func (r *reconciler) isRefillPending(volumes []volumeclient.NodeStatus) (bool, error) {
	identity, err := r.readStorageIdentity(volumes)
	var restartedMachine string
	r.store.accessCheckpoint(func(checkpoint *pb.PlacementCheckpoint) { _, restartedMachine = identity.compareWith(checkpoint) })
	return volumeclient.IsRefillPending(volumes) || restartedMachine != "" && identity.isRedundant(), err
}

// isAuditPending reports whether the site may lack a listed copy in the tree at treePath.
func (r *reconciler) isAuditPending(ctx context.Context, volumes []volumeclient.NodeStatus, treePath string) (bool, error) {
	identity, err := r.readStorageIdentity(volumes)
	var mayNeedAudit bool
	r.store.accessCheckpoint(func(checkpoint *pb.PlacementCheckpoint) {
		mayNeedAudit = identity.mayNeedAudit(checkpoint, r.getSilenceDuration())
	})
	if mayNeedAudit || err != nil {
		return true, err
	}
	return r.hasAuditTaskOrRetry(ctx, treePath)
}

// hasAuditTaskOrRetry is hasAuditTask in two passes. One misses a task that starts and fails while it reads. The second finds the retry of that task.
func (r *reconciler) hasAuditTaskOrRetry(ctx context.Context, treePath string) (bool, error) {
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

package monitor

import (
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// OfflineStatus is what a site in offline mode has yet to send.
type OfflineStatus struct {
	StartTime           time.Time   `json:"start_time"`
	BacklogChunkCount   uint64      `json:"backlog_chunk_count"` // Chunks without a second copy.
	BacklogSize         config.Size `json:"backlog_bytes"`
	WithheldRecordCount uint64      `json:"withheld_record_count"`
}

// addOfflineProblems returns nil unless site is in offline mode.
func (s *Status) addOfflineProblems(site config.Site, leader *pb.MetaStatus) *OfflineStatus {
	state := leader.GetOffline()
	if state == nil {
		return nil
	}
	offline := &OfflineStatus{StartTime: time.Unix(0, state.GetStartTime()), BacklogChunkCount: state.GetChunkCount(), BacklogSize: config.Size(state.GetByteCount())}
	if first := state.GetWithheldPosition(); first != 0 {
		offline.WithheldRecordCount = core.Vector(leader.GetAppliedVector()).Get(site.ID) - first + 1
	}
	s.addProblemf("site %s has saved offline since %s; without a second copy: %s in %d chunks; withheld records: %d",
		site.Name, offline.StartTime.Format(time.DateTime), offline.BacklogSize, offline.BacklogChunkCount, offline.WithheldRecordCount)
	if problem := leader.GetBacklogProblem(); len(problem) > 0 {
		s.addProblemf("site %s cannot drain its backlog: %s", site.Name, problem)
	}
	return offline
}

func (s *Status) addStampBackupProblems(site config.Site, probes Probes) {
	for _, probe := range probes {
		if problem := probe.Volume.GetStampBackupError(); problem != "" && probe.Node.Site == site.ID {
			s.addProblemf("volume %s cannot write its state directory, so a start without the data disks would give up the saves that only site %s has: %s",
				probe.Node.Name, site.Name, problem)
		}
	}
}

package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// continuitySite has the volumes 0 and 1 on one machine, and each further one on its own.
type continuitySite struct {
	storageIdentity
	statuses   []*pb.VolumeStatus // Also of the silent volumes.
	checkpoint *pb.PlacementCheckpoint
}

func newContinuitySite(volumeCount int) *continuitySite {
	s := &continuitySite{storageIdentity: storageIdentity{machineByNode: map[string]string{}}, checkpoint: &pb.PlacementCheckpoint{}}
	for index := range volumeCount {
		s.statuses = append(s.statuses, &pb.VolumeStatus{Incarnation: uint64(100 * (index + 1)), StoreProgress: &pb.StoreProgress{ChangeCount: 10}})
		s.volumes = append(s.volumes, volumeclient.NodeStatus{Node: fmt.Sprint(index), Status: s.statuses[index]})
		s.machineByNode[fmt.Sprint(index)] = fmt.Sprint("machine-", max(index, 1))
	}
	s.completeRefill()
	s.pollVolumes()
	return s
}

func (s *continuitySite) completeRefill() {
	for _, status := range s.statuses {
		status.LastRebalance = &pb.RebalanceRecord{Incarnations: s.getIncarnations()}
	}
}

func (s *continuitySite) pollVolumes() (needsAudit bool) {
	needsAudit, _ = s.compareWith(s.checkpoint)
	s.recordIn(s.checkpoint)
	return needsAudit
}

// restartVolume starts a volume from a disk that has finalCount changes of its previous run, or from an empty one if that is zero.
func (s *continuitySite) restartVolume(index int, finalCount uint64) {
	status := s.statuses[index]
	status.StoreProgress.ChangeCount, status.StoreProgress.EarlierChangeCounts = 1000, nil
	if finalCount > 0 {
		status.StoreProgress.EarlierChangeCounts = map[uint64]uint64{status.GetIncarnation(): finalCount}
	}
	status.Incarnation++
	status.LastRebalance, s.volumes[index].Status = &pb.RebalanceRecord{}, status
}

func TestOnlyTheInterruptionOfOneMachineOfARedundantSiteNeedsNoAudit(t *testing.T) {
	for name, test := range map[string]struct {
		volumeCount int
		needsAudit  bool
		change      func(*testing.T, *continuitySite)
	}{
		"silence":      {3, false, func(_ *testing.T, s *continuitySite) { s.volumes[0].Status, s.volumes[1].Status = nil, nil }},
		"long silence": {3, true, func(_ *testing.T, s *continuitySite) { s.volumes[0].Status, s.isSilenceLong = nil, true }},
		"two silent":   {3, true, func(_ *testing.T, s *continuitySite) { s.volumes[0].Status, s.volumes[2].Status = nil, nil }},
		"only machine": {2, true, func(_ *testing.T, s *continuitySite) { s.restartVolume(0, 10) }},
		"empty disk":   {3, true, func(_ *testing.T, s *continuitySite) { s.restartVolume(0, 0) }},
		"older disk":   {3, true, func(_ *testing.T, s *continuitySite) { s.restartVolume(0, 9) }},
		"removal":      {4, true, func(_ *testing.T, s *continuitySite) { s.volumes = s.volumes[1:] }},
		"recovery":     {3, true, func(_ *testing.T, s *continuitySite) { s.recoveryMarker++ }},
		"older disk after a silence": {3, true, func(t *testing.T, s *continuitySite) {
			s.volumes[0].Status = nil
			require.False(t, s.pollVolumes())
			s.restartVolume(0, 9)
		}},
		"restart while a copy is damaged": {3, true, func(t *testing.T, s *continuitySite) {
			s.statuses[2].DamagedChunkCount = 1
			require.False(t, s.pollVolumes())
			s.restartVolume(0, 10)
		}},
		"second machine during the refill": {3, true, func(t *testing.T, s *continuitySite) {
			s.restartVolume(0, 10)
			require.False(t, s.pollVolumes())
			require.False(t, s.pollVolumes())
			s.restartVolume(2, 10)
		}},
		"rolling restart": {4, false, func(t *testing.T, s *continuitySite) {
			for _, machine := range [][]int{{0, 1}, {2}, {3}} {
				s.completeRefill()
				require.False(t, s.pollVolumes())
				for _, index := range machine {
					s.volumes[index].Status = nil
					require.False(t, s.pollVolumes())
					s.restartVolume(index, 12)
					require.False(t, s.pollVolumes())
				}
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newContinuitySite(test.volumeCount)
			test.change(t, s)
			require.Equal(t, test.needsAudit, s.pollVolumes())
			require.False(t, s.pollVolumes(), "one audit suffices")
		})
	}
}

func TestVolumeThatHasJustFallenSilentMayNeedAnAudit(t *testing.T) {
	s := newContinuitySite(3)
	require.False(t, s.mayNeedAudit(s.checkpoint, 0))
	s.volumes[0].Status = nil
	require.False(t, s.pollVolumes())
	require.True(t, s.mayNeedAudit(s.checkpoint, 0))
	require.False(t, s.mayNeedAudit(s.checkpoint, auditDelay))
}

func TestResidencyNeedsASweepOfTheWholeStoreOnlyAfterAPossibleMissedDeletion(t *testing.T) {
	const revision = 5
	s := newContinuitySite(3)
	completeSweeps := func() {
		for _, status := range s.statuses {
			status.StoreProgress.StartedSweepCount++
			status.StoreProgress.CompletedSweepNumber = status.GetStoreProgress().GetStartedSweepCount()
		}
	}
	requireUnswept := func(expected ...string) {
		t.Helper()
		require.Equal(t, expected, s.listUnswept(s.checkpoint, revision), "before the next poll")
		s.pollVolumes()
		require.Equal(t, expected, s.listUnswept(s.checkpoint, revision))
	}
	s.statuses[0].StoreProgress.CheckedPolicyRevision, s.statuses[1].StoreProgress.CheckedPolicyRevision = revision, revision
	requireUnswept("0", "1", "2")
	completeSweeps()
	requireUnswept("2")
	s.statuses[2].SweptPolicyRevision = revision
	s.restartVolume(0, 10)
	requireUnswept()
	s.restartVolume(1, 9)
	requireUnswept("1")
	completeSweeps()
	requireUnswept()
	s.recoveryMarker++
	requireUnswept("0", "1")
}

func TestSuccessiveAuditsSampleEachObjectOnce(t *testing.T) {
	getBitCount := func(storedBytes uint64) uint32 {
		return getSampleBitCount([]volumeclient.NodeStatus{{Status: &pb.VolumeStatus{StoredBytes: storedBytes / 2}}, {}}, storedBytes-storedBytes/2)
	}
	require.Zero(t, getBitCount(maxAuditDownloadSize-1))
	require.LessOrEqual(t, uint64(2e15)>>getBitCount(2e15), uint64(maxAuditDownloadSize))
	for range 100 {
		chunk, sampleCount := core.NewChunk(0, nil), 0
		for index := range uint32(8) {
			if isInSample(&pb.PlacementTask{SampleBitCount: 3, SampleIndex: 1001 + index}, chunk) {
				sampleCount++
			}
		}
		require.Equal(t, 1, sampleCount)
	}
}

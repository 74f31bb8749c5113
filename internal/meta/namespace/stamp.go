package namespace

import (
	"bytes"
	"maps"
	"math"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	streamIDSize      = 16
	witnessChunkCount = 32
	// maxSearchedDeletionCount bounds the entries of the deletion queue that knowsChunks reads.
	maxSearchedDeletionCount = 1 << 16
)

// UnboundedPosition is the acknowledged position of a stamp that saves with `durability: site` may have followed, from cluster version 5.
const UnboundedPosition uint64 = math.MaxUint64

// StampRelation is the result of comparing a namespace with the stamp of a store.
type StampRelation int

const (
	// StampCovered means that the namespace has all the state that the stamp describes,
	// has recovered since it was written, or may adopt the store.
	StampCovered StampRelation = iota
	// StampUnrecognized means that the namespace does not know the store's chunks, but nothing shows that it should.
	StampUnrecognized
	// StampAhead means that the namespace has lost state since it wrote the stamp.
	StampAhead
	// StampForeign means that another namespace, or another site, used the store.
	StampForeign
)

// identifyStream names the stream of record by the first of its records that may change stored state in
// this way. A record's hash covers its time, so a site that starts again from nothing gets another ID.
func (t *transaction) identifyStream(record *pb.Record) {
	if site := t.loadSite(record.Site); record.Format >= core.ClusterVersion3 && len(site.StreamId) == 0 {
		site.StreamId = bytes.Clone(record.Hash[:streamIDSize])
		t.writeSettings()
		t.result.ControlChanged = true
	}
}

func (v *View) listStreamIDs() (ids [][]byte) {
	for _, site := range v.loadSettings().Sites {
		if len(site.StreamId) > 0 {
			ids = append(ids, site.StreamId)
		}
	}
	return ids
}

// Summary describes what would be lost with a site's state.
type Summary struct {
	streamIDs [][]byte
	// MayHaveUnreplicatedSaves means that the site acknowledges some saves without a second site.
	MayHaveUnreplicatedSaves bool
}

// GetSummary returns a value that changes only with Result.ControlChanged.
func (v *View) GetSummary() (Summary, error) {
	summary := Summary{streamIDs: v.listStreamIDs(), MayHaveUnreplicatedSaves: v.isOffline() || v.lacksSecondSite() || v.hasDurabilityRule()}
	return finishRead(v, summary, nil)
}

// SharesStreamID reports whether streamIDs, a Status.StreamIDs, belong to the same namespace.
func (s Summary) SharesStreamID(streamIDs map[uint32][]byte) bool {
	return hasCommonID(s.streamIDs, slices.Collect(maps.Values(streamIDs)))
}

func hasCommonID(ids, otherIDs [][]byte) bool {
	return slices.ContainsFunc(ids, func(id []byte) bool {
		return slices.ContainsFunc(otherIDs, func(other []byte) bool { return bytes.Equal(id, other) })
	})
}

func (v *View) hasDurabilityRule() bool {
	return slices.ContainsFunc(v.loadPolicy().Rules(), (*policy.Rule).HasDurability)
}

// BuildStamp returns the stamp that replaces previous, which must be StampCovered, in a store of site.
func (v *View) BuildStamp(site core.SiteID, previous *pb.StoreStamp) (*pb.StoreStamp, error) {
	vector := v.readVector()
	hash, err := v.GetRecordHash(site, vector.Get(site))
	stamp := &pb.StoreStamp{
		Site: uint32(site), StreamIds: v.listStreamIDs(), WitnessChunkIds: previous.GetWitnessChunkIds(),
		Epoch: v.loadLocalState().MinimumLeaseNumber, AppliedVector: vector, HeadHash: hash,
	}
	// The last witnesses stay in the stamp, for a backup that is older than the stream IDs.
	if len(stamp.StreamIds) == 0 || previous.GetSite() == 0 {
		stamp.WitnessChunkIds = collectPage(v.scanPrefix(tableChunk.makeKey()), witnessChunkCount, func(key, _ []byte) []byte { return getKeySuffix(key, 0) })
	}
	return finishRead(v, stamp, err)
}

// CompleteStamp adds the fields of cluster version 4 to a result of BuildStamp. A peer has the own stream up to replicatedPosition.
// No save with `durability: site` was acknowledged after siteDurablePosition.
func (v *View) CompleteStamp(stamp, previous *pb.StoreStamp, clusterID []byte, replicatedPosition, siteDurablePosition uint64) error {
	if !v.hasClusterVersion(core.ClusterVersion4) {
		return v.err
	}
	stamp.ClusterId, stamp.KnownSites, stamp.RetiredSites = clusterID, uint64(v.getKnownSites()), uint64(v.getKnownSites()&^v.getActiveSites())
	stamp.Offline, stamp.UnreplicatedSaves = v.isOffline(), v.loadLocalState().Offline.GetWithheldPosition() != 0
	if stamp.Offline || v.lacksSecondSite() {
		return v.err
	}
	if previous.GetEpoch() == stamp.Epoch && !previous.GetUnreplicatedSaves() {
		replicatedPosition = max(replicatedPosition, getAcknowledgedPosition(previous))
	}
	acknowledgedPosition := replicatedPosition
	if (v.hasDurabilityRule() || previous.GetUnreplicatedSaves()) && siteDurablePosition > replicatedPosition {
		acknowledgedPosition, stamp.UnreplicatedSaves = siteDurablePosition, true
	}
	if acknowledgedPosition != UnboundedPosition {
		acknowledgedPosition = min(acknowledgedPosition, getAcknowledgedPosition(stamp))
	}
	stamp.AcknowledgedPosition = &acknowledgedPosition
	return v.err
}

func getAcknowledgedPosition(stamp *pb.StoreStamp) uint64 {
	if stamp != nil && stamp.AcknowledgedPosition != nil {
		return *stamp.AcknowledgedPosition
	}
	return core.Vector(stamp.GetAppliedVector()).Get(core.SiteID(stamp.GetSite()))
}

func (v *View) getKnownSites() (sites core.LocationSet) {
	for _, site := range v.listSites() {
		sites = sites.With(core.Location(site.GetId()))
	}
	return sites
}

// ErrUnreplicatedBranch stops a recovery that would discard acknowledged saves.
var ErrUnreplicatedBranch = core.Errorf(core.KindNotPermitted, "this state may have saves that no other site has, but the site has since run on other meta directories: "+
	"to keep the saves, stop and retire the other sites; to give them up, start the meta nodes with --restored")

// RecoveryConditions are the circumstances under which a recovery is about to end.
type RecoveryConditions struct {
	FencedSites core.LocationSet
	// MayLoseRecords is an operator's consent to give up the own records that no other location has.
	MayLoseRecords bool
	// IsLastSite means that no peer has contributed to the recovery.
	IsLastSite bool
	// DiscardsOwnRecords means that a peer's state, with another branch of the own stream, is about to replace this one.
	DiscardsOwnRecords bool
	// NeedsIdentity means that a peer's state is about to replace this one, which may be another cluster's. Some stamp must show that it is not.
	NeedsIdentity bool
	// RetiredStreamEnd, if not nil, is the last record that the remaining sites have of a site that is about to be fenced.
	RetiredStreamEnd *pb.StreamHead
}

// CheckRecoveredState fails with KindNotPermitted if stamp, of storeName at site, shows state that a recovery has not found.
func (v *View) CheckRecoveredState(site core.SiteID, storeName string, stamp *pb.StoreStamp, conditions RecoveryConditions) error {
	if core.SiteID(stamp.GetSite()) != site || stamp.Epoch < v.loadLocalState().MinimumLeaseNumber {
		return v.err
	}
	stampedSites := core.LocationSet(stamp.KnownSites)
	for stream, position := range stamp.AppliedVector {
		if position > 0 {
			stampedSites = stampedSites.With(core.Location(stream))
		}
	}
	unknownSites, position := stampedSites&^(v.getKnownSites()|conditions.FencedSites|core.LocationSet(stamp.RetiredSites)), v.readVector().Get(site)
	switch end := conditions.RetiredStreamEnd; {
	case v.err != nil:
	case conditions.DiscardsOwnRecords && stamp.UnreplicatedSaves:
		return ErrUnreplicatedBranch
	case end.GetPosition() < core.Vector(stamp.AppliedVector).Get(core.SiteID(end.GetSite())):
		return core.Errorf(core.KindNotPermitted, "the stamp of %s shows records of that site after position %d, which no remaining site has: make it reachable, "+
			"or start the meta nodes on the current directories; to give up those records, start them with --restored and pass --force", storeName, end.GetPosition())
	case unknownSites != 0:
		return core.Errorf(core.KindNotPermitted, "the stamp of %s names the site IDs %v, which were added after this state: "+
			"configure those sites and make them reachable, or retire them if they are lost", storeName, slices.Collect(unknownSites.All()))
	case getAcknowledgedPosition(stamp) == UnboundedPosition && !conditions.MayLoseRecords:
		return core.Errorf(core.KindNotPermitted, "the recovered namespace is behind the stamp of %s, which shows saves in progress under `durability: site`: "+
			"start the meta nodes on the current directories, or with --restored to give up the saves that no other location has", storeName)
	case position < getAcknowledgedPosition(stamp) && !conditions.MayLoseRecords:
		return core.Errorf(core.KindNotPermitted, "the recovered namespace is behind the stamp of %s (own stream at position %d, stamped %d): "+
			"start the meta nodes on the current directories, or with --restored to give up the saves that no other location has", storeName, position, getAcknowledgedPosition(stamp))
	// The stamp may predate the first offline save. Recovered records that it withheld, or later ones, show that the links have returned since.
	case stamp.Offline && !stamp.UnreplicatedSaves && position == getAcknowledgedPosition(stamp) && !v.isOffline() && !conditions.MayLoseRecords:
		return core.Errorf(core.KindNotPermitted, "the recovered namespace is behind the stamp of %s, which shows offline mode: "+
			"start the meta nodes on the current directories, or with --restored to give up the saves that no other location has", storeName)
	}
	return v.err
}

// CompareStamp compares the namespace of site with a stamp that was read before v's barrier.
func (v *View) CompareStamp(site core.SiteID, stamp *pb.StoreStamp) (StampRelation, error) {
	switch core.SiteID(stamp.GetSite()) {
	case 0:
		return finishRead(v, v.compareProvisionalStamp(site, stamp), nil)
	case site:
		return finishRead(v, v.compareOwnStamp(site, stamp), nil)
	}
	return StampForeign, nil
}

func (v *View) compareOwnStamp(site core.SiteID, stamp *pb.StoreStamp) StampRelation {
	// A trimmed record was stable, so the namespace is past it whatever its hash was.
	hash, err := v.GetRecordHash(site, core.Vector(stamp.AppliedVector).Get(site))
	hasForked := err == nil && !bytes.Equal(hash, stamp.HeadHash)
	isIdentified := err == nil && !hasForked && len(hash) > 0 || v.sharesIdentity(stamp)
	lacksRecords := hasForked || !v.readVector().Covers(stamp.AppliedVector)
	switch epoch := v.loadLocalState().MinimumLeaseNumber; {
	case !isIdentified && (len(stamp.StreamIds) > 0 || len(stamp.WitnessChunkIds) > 0 && lacksRecords):
		return StampForeign
	case len(stamp.ClusterId) > 0 && len(stamp.StreamIds) == 0 && !v.hasClusterVersion(core.ClusterVersion4):
		return StampForeign // The stamp precedes the first record, so its namespace was founded at cluster version 4 or later.
	case stamp.Epoch > epoch, stamp.Epoch == epoch && lacksRecords:
		return StampAhead
	case !isIdentified && len(stamp.WitnessChunkIds) > 0:
		return StampUnrecognized // All the witnesses may have been deleted.
	}
	return StampCovered
}

// compareProvisionalStamp does not take a namespace that has records for foreign just because it lacks
// the chunks: they may be garbage, or off-site copies whose commits have not arrived.
func (v *View) compareProvisionalStamp(site core.SiteID, stamp *pb.StoreStamp) StampRelation {
	isEmpty := len(stamp.GetSample())+len(stamp.GetStreamIds())+len(stamp.GetWitnessChunkIds()) == 0
	isKnown := isEmpty || v.sharesIdentity(stamp) || v.knowsChunks(stamp.Sample)
	hasUngrantedLease := slices.ContainsFunc(stamp.GetSample(), func(chunk *pb.ChunkStamp) bool {
		return core.LeaseID(chunk.GetLease()).Site() == site && getLeaseNumber(chunk.GetLease()) > v.findSite(site).GetLastLeaseNumber()
	})
	switch {
	case hasUngrantedLease && isKnown:
		return StampAhead
	case hasUngrantedLease, len(stamp.GetSample()) > 0 && len(v.readVector()) == 0:
		return StampForeign
	case isKnown:
		return StampCovered
	}
	return StampUnrecognized
}

// IsVolumeBackup reports whether a volume with a StampUnrecognized stamp is a backup from before the upgrade, most of whose chunks this
// namespace has deleted since. One known chunk suffices: the sample predates each chunk that a wrong namespace could have added,
// and an old namespace does not reach cluster version 4 while most stores refuse it.
func (v *View) IsVolumeBackup(stamp *pb.StoreStamp) (bool, error) {
	isKnown := func(chunk *pb.ChunkStamp) bool { return v.isChunkKnown(chunk.GetId()) }
	return finishRead(v, v.hasClusterVersion(core.ClusterVersion4) && !stamp.GetLateSample() && slices.ContainsFunc(stamp.GetSample(), isKnown), nil)
}

// sharesIdentity relies on stream IDs and chunk IDs being unique across all namespaces.
func (v *View) sharesIdentity(stamp *pb.StoreStamp) bool {
	return hasCommonID(v.listStreamIDs(), stamp.StreamIds) || slices.ContainsFunc(stamp.WitnessChunkIds, v.isChunkKnown)
}

func (v *View) isChunkKnown(id []byte) bool {
	return v.findChunk(id) != nil || v.isGarbagePending(makeChunkSubject(id, everyLocation))
}

// knowsChunks reports whether more than half of chunks are retained, or released and not yet deleted.
func (v *View) knowsChunks(chunks []*pb.ChunkStamp) bool {
	unknownIDs := map[string]bool{}
	for _, chunk := range chunks {
		if !v.isChunkKnown(chunk.GetId()) {
			unknownIDs[string(chunk.GetId())] = true
		}
	}
	isMajorityKnown := func() bool { return 2*len(unknownIDs) < len(chunks) }
	if !isMajorityKnown() && len(unknownIDs) > 0 {
		deletions, err := v.ListDeletions(0, maxSearchedDeletionCount)
		v.recordError(err)
		for _, deletion := range deletions {
			delete(unknownIDs, string(deletion.Chunk.GetId()))
		}
	}
	return isMajorityKnown()
}

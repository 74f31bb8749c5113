package volume

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/fragmentstream"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/proto/pb"
)

// acceptsFragmentStreams reports whether every volume of the cluster serves them.
func (s *server) acceptsFragmentStreams() bool {
	return s.disk.store.HasClusterVersion(core.ClusterVersion5)
}

// serveFragments closes the connection of a caller that may neither save at this site nor copy to it.
func (s *server) serveFragments(ctx context.Context, connection *transport.RawConnection) {
	caller := connection.GetPeerIdentity()
	if caller.Role != config.RoleVolume && (caller.ReadOnly || caller.Site != s.node.Site && caller.Role != config.RoleAdmin) {
		slog.Warn("refusing a fragment stream", "certificate", caller.Name)
		return
	}
	slog.Debug("a fragment stream has ended", "certificate", caller.Name, "error", fragmentstream.Serve(ctx, connection, fragmentService{s}))
}

// fragmentService implements fragmentstream.Handler.
type fragmentService struct{ *server }

// ReserveMemory keeps the budgets of clients and volumes apart, and limits what one certificate can reserve without sending it.
func (s fragmentService) ReserveMemory(ctx context.Context, caller transport.Identity, header *pb.FragmentHeader) (onReceived, release func(), err error) {
	byteCount := int64(header.GetDataLength())
	if caller.Role == config.RoleVolume && caller.Site != s.node.Site && !fragmentstream.IsStored(header) { // An assembly copies it at once, and has its own limit.
		return func() {}, func() {}, nil
	}
	memory := s.fragmentMemory
	if caller.Role == config.RoleVolume {
		memory = s.getNodeStoreMemory(header.GetIsPresync())
	}
	_, releaseShare, err := s.senders.uploadShares.acquireShare(ctx, caller.Name, certificateShareSize, core.ChunkID{}, byteCount)
	if err != nil {
		return nil, nil, err
	}
	if err := memory.Acquire(ctx, byteCount); err != nil {
		releaseShare()
		return nil, nil, err
	}
	return releaseShare, func() { memory.Release(byteCount) }, nil
}

// HandleFragment forwards before it stores, because the link takes longer than the disk.
func (s fragmentService) HandleFragment(request fragmentstream.Request) {
	header := request.Header
	if header.GetChunk() == nil && len(request.Table) == 0 && getForwardTarget(header) == "" {
		request.Report(fragmentstream.StepDeliver, nil) // It is padding.
		return
	}
	fragment, err := s.validateFragment(request)
	if err != nil {
		request.Refuse(err)
		return
	}
	switch getForwardTarget(header) {
	case "":
	case s.node.Name:
		request.Report(fragmentstream.StepDeliver, s.assemblies.addFragment(request, fragment))
	default:
		s.forwardFragment(request)
	}
	if fragmentstream.IsStored(header) {
		request.Report(fragmentstream.StepStore, s.storeFragment(request, fragment))
	}
}

func getForwardTarget(header *pb.FragmentHeader) string {
	return cmp.Or(header.GetAssembler(), header.GetOffSiteHolder())
}

// validateFragment lets a sibling only store, another site store or deliver, and a client store and forward.
func (s fragmentService) validateFragment(request fragmentstream.Request) (stripe.Fragment, error) {
	header, caller := request.Header, request.Caller
	fragment, err := stripe.ParseFragment(header.GetFragment())
	if err := cmp.Or(err, core.ValidateChunk(header.GetChunk()), s.checkDiskAdmission("")); err != nil {
		return fragment, err
	}
	if expected := fragment.GetFragmentLength(int(header.GetChunk().GetLength())); !fragment.IsCoded() || len(request.Data) != expected {
		return fragment, core.Errorf(core.KindInvalid, "got %d bytes of %v, expected a coded fragment of %d", len(request.Data), fragment, expected)
	}
	isStore, target := fragmentstream.IsStored(header), getForwardTarget(header)
	var isAllowed bool
	switch {
	case header.GetAssembler() != "" && header.GetOffSiteHolder() != "":
	case caller.Role != config.RoleVolume:
		err, isAllowed = s.validateLease(core.LeaseID(header.GetLease())), target != s.node.Name && (isStore || target != "") && header.GetChunk().GetGeneration() == 0
	case isStore:
		isAllowed = target == "" && (caller.Site == s.node.Site || header.GetChunk().GetGeneration() == 0 && core.LeaseID(header.GetLease()).Site() == caller.Site)
	default:
		isAllowed = caller.Site != s.node.Site && header.GetAssembler() == s.node.Name
	}
	if !isAllowed {
		err = core.Errorf(core.KindPermission, "certificate %q may not send a fragment with target %q and a table of %d bytes", caller.Name, target, len(request.Table))
	}
	return fragment, err
}

// storeFragment checks the fingerprint of a fragment that a client has encoded, since its table would pass wrong parity.
func (s fragmentService) storeFragment(request fragmentstream.Request, fragment stripe.Fragment) error {
	chunk := request.Header.GetChunk()
	if err := fragment.Verify(chunk, request.Blocks, 0, len(request.Data)); err != nil {
		return err
	}
	if request.Caller.Role != config.RoleVolume || request.Caller.Site != s.node.Site {
		if err := fragment.VerifyFingerprint(request.Header.GetFingerprints(), request.Data); err != nil {
			return err
		}
	}
	defer volumeclient.RecordSaveStep("fragment_disk", time.Now())
	stamp := store.Stamp{Lease: core.LeaseID(request.Header.GetLease()), Generation: chunk.GetGeneration()}
	return s.disk.putCopies(chunkCopy{Info: newInfo(chunk, stamp, fragment), Blocks: request.Blocks, IsPresync: request.Header.GetIsPresync()})
}

// forwardFragment never waits, so a dead link delays no other fragment. The coordinator of the save has the link's grant.
func (s fragmentService) forwardFragment(request fragmentstream.Request) {
	header, byteCount := request.Header, int64(len(request.Data))
	node, err := s.endpoint.Config().FindNode(getForwardTarget(header))
	target := s.network.Find(node.Site, node.Name)
	if err != nil || target == nil || node.Site == s.node.Site {
		request.Report(fragmentstream.StepDeliver, core.Errorf(core.KindInvalid, "target %q is no volume of another site", getForwardTarget(header)))
		return
	}
	if !s.forwardMemory.TryAcquire(byteCount) {
		request.Report(fragmentstream.StepDeliver, core.Errorf(core.KindUnavailable, "volume %s has too many fragments on their way to other sites", s.node.Name))
		return
	}
	forwarded := &pb.FragmentHeader{Chunk: header.GetChunk(), Fragment: header.GetFragment(), Assembler: header.GetAssembler(), AssemblyId: header.GetAssemblyId()}
	if header.GetOffSiteHolder() != "" {
		forwarded.Lease, forwarded.Table, forwarded.Fingerprints = header.GetLease(), header.GetTable(), header.GetFingerprints()
	}
	report, startTime := request.Report, time.Now()
	target.Fragments.Send(s.fetcher.lifetime, forwarded, request.Blocks, func(_ fragmentstream.Step, err error) {
		s.forwardMemory.Release(byteCount)
		volumeclient.RecordSaveStep("fragment_forward", startTime)
		report(fragmentstream.StepDeliver, err)
	})
}
